#!/usr/bin/python3
"""`restore` of a directory that another one has replaced takes a subdirectory from the wrong tree.

tower is deleted and tower-new is renamed to tower. Both have had a subdirectory named drawings.
--control: the subdirectory of tower-new has another name.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    other_subdirectory = "tower-new/sketches" if IS_CONTROL else "tower-new/drawings"
    for directory in ("tower", "tower/drawings", "tower-new", other_subdirectory):
        alice.make_directory(directory)
    for path in ("tower/drawings/plan.dwg", "tower/drawings/section.dwg", f"{other_subdirectory}/plan.dwg"):
        alice.write_file(path, make_content(path))
    cluster.drain()
    restore_time, expected = mark_time(), get_labels(alice.read_tree("tower"))
    alice.delete_tree(other_subdirectory)
    alice.delete_tree("tower")
    alice.rename("tower-new", "tower")
    cluster.drain()
    cluster.run_command(0, "restore", "tower", "--at", restore_time)
    cluster.drain()
    labels = get_labels(alice.read_tree("tower"))
    check_equal({path: labels.get(path) for path in expected}, expected, "tower has the files that it had at that time")


run_scenario(run_test, "--sites", "2", "--no-delay")
