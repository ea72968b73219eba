#!/usr/bin/python3
"""History lacks a delete that a new file of that name follows before it is stored, so `restore` brings back the deleted file.

--control: the site is not cut off.
"""
from operator_harness import *


def run_test(cluster):
    alice, mallory = cluster.connect(0, "alice"), cluster.connect(0, "mallory")
    alice.make_directory("tower")
    cluster.drain()
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
        time.sleep(8)  # The link would deliver a put that began before the gateway noticed the outage.
    alice.write_file("tower/offer.pdf", make_content("withdrawn offer"))
    alice.delete("tower/offer.pdf")
    time.sleep(7)
    restore_time, snapshot_second = mark_time(), int(time.time())
    time.sleep(3)
    if IS_CONTROL:
        cluster.drain()
    mallory.write_file("tower/offer.pdf", make_content("by mallory"))
    if not IS_CONTROL:
        cluster.apply_fault("heal", "site01")
    cluster.drain(delay=3)
    check_equal(get_labels(alice.read_tree("tower", snapshot_second)), {}, "Previous Versions shows tower empty at that time")
    cluster.run_command(0, "restore", "tower", "--at", restore_time, "--user", "mallory")
    check_equal(get_labels(alice.read_tree("tower")), {}, "tower is empty after the restore")


run_scenario(run_test, "--sites", "2", "--no-delay")
