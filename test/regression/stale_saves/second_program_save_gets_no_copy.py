#!/usr/bin/python3
"""Two programs of one device load a file, and each saves its own edit.

--control runs the second program on another device.
"""
from conflict_harness import IS_CONTROL, check, make_content, run_scenario


def run_case(cluster):
    first = cluster.connect(0, "alice")
    second = cluster.connect(0, "alice") if IS_CONTROL else first
    first.make_directory("p")
    first.write_file("p/plan.psd", make_content("base"))
    first.read_file("p/plan.psd")
    second.read_file("p/plan.psd")
    second.write_file("p/plan.psd", make_content("second"))
    first.write_file("p/plan.psd", make_content("first"))
    labels = cluster.wait_for_convergence("p")
    check({"first", "second"} <= set(labels.values()), "both edits have a name", labels)


run_scenario(run_case, "--sites", "2")
