#!/usr/bin/python3
"""pairs-1: a stale save gets no conflict copy if its editor loaded the file at the successor and saves at the former primary.

--control replaces the split by a handover.
"""
import time

from pairlib import IS_CONTROL, check, hand_over, isolate_primary, make_content, read_labels, require, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("plan.psd", make_content("original"))
    hand_over(primary) if IS_CONTROL else isolate_primary(primary)
    ana = standby.connect("ana")
    require(ana.read_file("plan.psd") == make_content("original"), "ana loads the original")
    if IS_CONTROL:
        hand_over(standby)
    primary.connect("bob").write_file("plan.psd", make_content("edit of bob"))
    time.sleep(35)  # Beyond the 30 s in which a save without a load record makes a copy.
    ana.reconnect(primary.smb_port)
    ana.write_file("plan.psd", make_content("edit of ana"))
    time.sleep(5)
    labels = read_labels(primary.connect("mallory"))
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
