#!/usr/bin/python3
"""`restore --delete-newer` skips the files of a deleted directory because a file has its name, although the same run deletes that file.

--control gives the file another name.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0)
    alice.make_directory("issued")
    alice.make_directory("issued/empty")
    alice.write_file("issued/plan.dwg", make_content("plan"))
    cluster.drain()
    expected, restore_time = alice.read_tree(), mark_time()
    time.sleep(2.5)
    for path in "issued/plan.dwg", "issued/empty", "issued":
        alice.delete(path)
    alice.write_file("notes", make_content("notes"))
    cluster.drain()
    alice.rename("notes", "minutes" if IS_CONTROL else "issued")
    cluster.drain()
    cluster.run_command(0, "restore", "/", "--at", restore_time, "--delete-newer")
    actual = alice.read_tree()
    check(actual == expected, "the tree is as it was at that time", sorted(actual))


run_scenario(run_test, "--sites", "1", "--no-delay")
