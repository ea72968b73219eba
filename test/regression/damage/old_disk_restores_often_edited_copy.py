#!/usr/bin/python3
"""K43: a pending save becomes a conflict copy, which a user edits 40 times and deletes. An image of the disk from before that stores the save again.

--control edits it twice.
"""
from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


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
    for index in range(2 if IS_CONTROL else 40):
        bob.read_file(f"project/{copies[0]}")
        bob.write_file(f"project/{copies[0]}", make_content(f"edit {index}"))
        require(cluster.drain_site(1), "the second site drains")
    bob.delete(f"project/{copies[0]}")
    expected = cluster.wait_for_convergence("project")
    cluster.apply_fault("old-disk", 0)
    actual = cluster.wait_for_convergence("project")
    check(actual == expected, f"the directory stays {expected}", actual)


run_scenario(run_test, "--sites", "2", "--no-delay")
