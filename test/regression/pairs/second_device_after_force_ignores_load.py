#!/usr/bin/python3
"""pairs-1: after --force, a stale save gets no conflict copy if another device of its account has loaded the current version.

--control replaces the split by a handover.
"""
from pairlib import *


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, first_device = paris.connect("ana"), primary.connect("mallory")
    ana.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: first_device.read_file("plan.dwg") == make_content("version 1")), "london has version 1")
    if IS_CONTROL:
        hand_over(primary)
    else:
        primary.cut_uplink(), standby.cut_uplink(), primary.cut_peer_link()
        time.sleep(8)
        require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
        standby.restore_uplink()
    second_device = (standby if IS_CONTROL else primary).connect("bob")
    require(second_device.read_file("plan.dwg") == make_content("version 1"), "the second device loads version 1")
    ana.write_file("plan.dwg", make_content("edit of ana"))
    first_device = standby.connect("bob")
    require(wait_until(lambda: first_device.read_file("plan.dwg") == make_content("edit of ana"), 60), "the first device loads the edit of ana")
    time.sleep(35)  # Beyond the 30 s in which a save without a load record makes a copy.
    second_device.reconnect(standby.smb_port)
    second_device.write_file("plan.dwg", make_content("edit of bob"))
    drain_gateway(standby)
    labels = read_labels(first_device)
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
