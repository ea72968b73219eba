#!/usr/bin/python3
"""A second device of an account loads an older version at the isolated member, and saves at the successor. The replaced edit keeps a copy.

The successor sees the same requests as in new_client_guid_after_takeover_makes_copy.py, which expects none.
--control replaces the split by a handover.
"""
from pairlib import *


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, first_device = paris.connect("ana"), primary.connect("mallory")
    ana.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: first_device.read_file("plan.dwg") == make_content("version 1")), "london has version 1")
    hand_over(primary) if IS_CONTROL else isolate_primary(primary)
    second_device = (standby if IS_CONTROL else primary).connect("bob")
    require(second_device.read_file("plan.dwg") == make_content("version 1"), "the second device loads version 1")
    ana.write_file("plan.dwg", make_content("edit of ana"))
    first_device = standby.connect("bob")
    require(wait_until(lambda: first_device.read_file("plan.dwg") == make_content("edit of ana")), "the first device loads the edit of ana")
    time.sleep(35)  # Beyond the 30 s in which a save without a load record makes a copy.
    second_device.reconnect(standby.smb_port)
    second_device.write_file("plan.dwg", make_content("edit of bob"))
    drain_gateway(standby)
    labels = read_labels(first_device)
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
