#!/usr/bin/python3
"""A pending save becomes a conflict copy, which a user deletes. An image of the disk from before that stores the save again.

--control restarts the gateway on its current disk.
"""
from conflict_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file("project/plan.dwg", make_content("base"))
    require(wait_until(lambda: bob.read_label("project/plan.dwg") == "base"), "the file reaches the second site")
    cluster.apply_fault("partition", 0)
    alice.write_file("project/plan.dwg", make_content("alice"))
    cluster.apply_fault("snapshot-disk", 0)
    bob.write_file("project/plan.dwg", make_content("bob"))
    require(cluster.drain_site(1), "the second site drains")
    cluster.apply_fault("heal", 0)
    copies = [name for name in cluster.wait_for_convergence("project") if "conflict" in name]
    require(len(copies) == 1, "the collision makes one copy")
    bob.delete(f"project/{copies[0]}")
    expected = cluster.wait_for_convergence("project")
    for action in ("kill", "start") if IS_CONTROL else ("old-disk",):
        cluster.apply_fault(action, 0)
    actual = cluster.wait_for_convergence("project")
    check(actual == expected, f"the directory stays {expected}", actual)


run_scenario(run_test, "--sites", "2", "--no-delay")
