#!/usr/bin/python3
"""limits-1: two offices edit a document of 1000 bytes whose name matches the pattern of AutoCAD's lock files.

Both edits must have a name (B13). --control uses another extension.
"""
from conflict_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until

PATH = "project/doors.dat" if IS_CONTROL else "project/doors.dwl"
FILE_SIZE = 1000


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base", FILE_SIZE))
    require(wait_until(lambda: bob.read_label(PATH) == "base", 60), "the file reaches the second site")
    cluster.apply_fault("partition", 1)
    for client in alice, bob:
        client.write_file(PATH, make_content(client.user, FILE_SIZE))
    cluster.apply_fault("heal", 1)
    labels = cluster.wait_for_convergence("project")
    check(set(labels.values()) == {"alice", "bob"}, "both edits have a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
