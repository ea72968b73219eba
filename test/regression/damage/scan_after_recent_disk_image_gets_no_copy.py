#!/usr/bin/python3
"""A gateway is restored from a recent image of its disk, which lacks a load record that was not stored yet. A scanner reads the next version, and that user's stale save makes no copy.

--control leaves out the scan.
"""
from conflict_harness import *

PATH = "project/plan.dwg"


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    bob.make_directory("project")
    bob.write_file(PATH, make_content("base"))
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 0)
    cluster.apply_fault("snapshot-disk", 0)
    require(alice.read_label(PATH) == "base", "alice loads the first version")
    for action in ("kill", "heal", "old-disk"):
        cluster.apply_fault(action, 0)
    bob.write_file(PATH, make_content("bob"))
    cluster.wait_for_convergence("project")
    alice.reconnect()
    if not IS_CONTROL:
        alice.read_file(PATH)
    alice.save_file(PATH, "alice")
    labels = cluster.wait_for_convergence("project")
    check(set(labels.values()) == {"alice", "bob"}, "both edits have a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
