#!/usr/bin/python3
"""A user resolves a conflict as the manual says: opens both files, saves the merge, deletes the copy.

The gateway has just put the colleague's next edit, which that user has not read, into the copy.
--control leaves out the colleague's next edit.
"""
from conflict_harness import *

PATH, COPY_PATH = "project/plan.dwg", "project/plan (conflict site01).dwg"


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base"))
    cluster.wait_for_convergence("project")
    bob.read_file(PATH)
    last_label = "alice 1"
    alice.save_file(PATH, last_label)
    cluster.wait_for_convergence("project")
    bob.save_file(PATH, "bob 1")
    cluster.wait_for_convergence("project")
    require(bob.read_label(COPY_PATH) == "alice 1", "bob opens the conflict copy")
    if not IS_CONTROL:
        last_label = "alice 2"
        alice.save_file(PATH, last_label)
    cluster.wait_for_convergence("project")
    bob.save_file(PATH, "merge of bob 1 and alice 1")
    bob.delete(COPY_PATH)
    labels = cluster.wait_for_convergence("project")
    check(any(last_label in label for label in labels.values()), f"some file holds {last_label!r}", labels)


run_scenario(run_case, "--sites", "2")
