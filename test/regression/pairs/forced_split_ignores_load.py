#!/usr/bin/python3
"""pairs-1: a stale save gets no conflict copy if its editor loaded the file at the other serving member after --force.

--control replaces the split by a handover.
"""
import time

from pairlib import IS_CONTROL, check, hand_over, make_content, read_labels, require, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("plan.psd", make_content("original"))
    primary.cut_uplink(), standby.cut_uplink()
    if not IS_CONTROL:
        primary.cut_peer_link()
        time.sleep(6)
        require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    ana = primary.connect("ana")
    require(ana.read_file("plan.psd") == make_content("original"), "ana loads the original")
    if IS_CONTROL:
        hand_over(primary)
    standby.restore_uplink()
    standby.connect("bob").write_file("plan.psd", make_content("edit of bob"))
    time.sleep(45)  # Beyond the 30 s in which a save without a load record makes a copy.
    ana.reconnect(standby.smb_port)
    ana.write_file("plan.psd", make_content("edit of ana"))
    time.sleep(5)
    labels = read_labels(standby.connect("mallory"))
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
