#!/usr/bin/python3
"""A renamed file loses its history when a copy of it is put back under the old name.

--control: the new file under the old name has other content.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    alice.write_file("plan.dwg", make_content("first"))
    first_time = mark_time()
    for label in ("second", "third"):
        alice.write_file("plan.dwg", make_content(label))
        cluster.drain()
    alice.rename("plan.dwg", "plan-issued.dwg")
    cluster.drain()
    cluster.run_command(0, "versions", "plan-issued.dwg")
    alice.write_file("plan.dwg", make_content("other") if IS_CONTROL else alice.read_file("plan-issued.dwg"))
    cluster.drain()
    cluster.run_command(0, "versions", "plan-issued.dwg")
    labels = set(get_labels(alice.read_tree(".sitefs-versions/plan-issued.dwg")).values())
    check({"first", "second"} <= labels, "the history of plan-issued.dwg has its earlier saves", labels)
    cluster.run_command(0, "restore", "plan-issued.dwg", "--at", first_time)
    check_equal(alice.read_label("plan-issued.dwg"), "first", "content after the restore")


run_scenario(run_test, "--sites", "2", "--no-delay")
