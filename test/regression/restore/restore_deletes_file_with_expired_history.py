#!/usr/bin/python3
"""`restore --delete-newer` deletes a file that existed at that time, if it was renamed longer ago than the retention period.

--control: no collection runs, so the old name is restored.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    alice.make_directory("tower")
    alice.write_file("tower/plan.dwg", make_content("the only drawing"))
    cluster.drain()
    restore_time = mark_time()
    alice.rename("tower/plan.dwg", "tower/plan-issued.dwg")
    cluster.drain(delay=3)
    if not IS_CONTROL:
        for _ in range(2):  # A retention of 1 s stands for the default 30 days.
            if cluster.run_command(0, "gc", "--retention", "1s", "--force").returncode:
                raise RuntimeError("gc failed")
    cluster.run_command(0, "restore", "tower", "--at", restore_time, "--delete-newer")
    cluster.drain()
    labels = get_labels(cluster.connect(1, "bob").read_tree("tower"))
    check("the only drawing" in labels.values(), "the drawing has one of its two names", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
