#!/usr/bin/python3
"""Two offices edit a document whose name matches a lock file's pattern. The earlier edit gets no conflict copy.

--control uses another extension.
"""
from conflict_harness import *

PATH = "project/doors.dat" if IS_CONTROL else "project/doors.lck"
FILE_SIZE = 200_000


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base", FILE_SIZE))
    require(wait_until(lambda: bob.read_label(PATH) == "base"), "the file reaches the second site")
    cluster.apply_fault("partition", 1)
    for client in alice, bob:
        client.write_file(PATH, make_content(client.user, FILE_SIZE))
    cluster.apply_fault("heal", 1)
    labels = cluster.wait_for_convergence("project")
    check(set(labels.values()) == {"alice", "bob"}, "both edits have a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
