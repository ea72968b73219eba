#!/usr/bin/python3
"""O25, O28. `restore / --delete-newer` deletes every file of a directory that was renamed to the path of a deleted one.

The restore covers both paths, and the files existed at that time. --control: the directory gets an unused name.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0)
    for directory, name in ("issued", "plan.dwg"), ("revised", "section.dwg"):
        alice.make_directory(directory)
        alice.write_file(f"{directory}/{name}", make_content(name))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    alice.delete_tree("issued")
    alice.rename("revised", "approved" if IS_CONTROL else "issued")
    cluster.drain()
    cluster.run_command(0, "restore", "/", "--at", restore_time, "--delete-newer")
    labels = get_labels(alice.read_tree())
    check({"plan.dwg", "section.dwg"} <= set(labels.values()), "both files that existed at that time are under some name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
