#!/usr/bin/python3
"""pairs-1: after --force, a stale save gets no conflict copy if the replaced version was saved before the takeover and stored after it.

--control replaces the split by a handover.
"""
import time

from pairlib import IS_CONTROL, check, drain_gateway, hand_over, make_content, read_labels, require, run_scenario, try_read, wait_until


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    bob = paris.connect("bob")
    bob.write_file("plan.psd", make_content("original"))
    mallory = primary.connect("mallory")
    require(wait_until(lambda: try_read(mallory, "plan.psd") == make_content("original")), "london has the original")
    paris.cut_uplink()
    bob.write_file("plan.psd", make_content("edit of bob"))
    time.sleep(26)  # With the next 6 s, beyond the 30 s that any save may take to arrive.
    primary.cut_uplink(), standby.cut_uplink()
    if not IS_CONTROL:
        primary.cut_peer_link()
    time.sleep(6)
    require(IS_CONTROL or standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    ana = primary.connect("ana")
    require(ana.read_file("plan.psd") == make_content("original"), "ana loads the original")
    if IS_CONTROL:
        hand_over(primary)
    standby.restore_uplink(), paris.restore_uplink()
    drain_gateway(paris)
    mallory.reconnect(standby.smb_port)
    require(wait_until(lambda: try_read(mallory, "plan.psd") == make_content("edit of bob"), 60), "london has the edit of bob")
    time.sleep(35)  # Beyond the 30 s in which a save without a load record makes a copy.
    ana.reconnect(standby.smb_port)
    ana.write_file("plan.psd", make_content("edit of ana"))
    time.sleep(5)
    labels = read_labels(mallory)
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
