#!/usr/bin/python3
"""A gateway is restored from a recent image of its disk, which lacks a load record that was not stored yet. That user's stale save makes no copy.

--control restarts the gateway on its current disk.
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
    for action in ("kill", "heal", "start" if IS_CONTROL else "old-disk"):
        cluster.apply_fault(action, 0)
    bob.write_file(PATH, make_content("bob"))
    cluster.wait_for_convergence("project")
    time.sleep(33)  # A save without a record makes a copy of a version that is less than 30 s old.
    alice.reconnect()
    alice.save_file(PATH, "alice")
    labels = cluster.wait_for_convergence("project")
    check(set(labels.values()) == {"alice", "bob"}, "both edits have a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
