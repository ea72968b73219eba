#!/usr/bin/python3
"""core2-2: a stale device that replaces a directory makes no copy of an edit from an office whose clock is 2 hours ahead (B13, C28, C40).

--control: the clocks agree.
"""
from clock_harness import *

ARRIVAL_WINDOW_SECONDS = 36


def run_test(cluster):
    london, paris = cluster.start_single("london"), start_with_clock_offset(cluster, "paris", 0 if IS_CONTROL else 7200)
    ana, bob = london.connect("ana"), paris.connect("bob")
    ana.make_directory("sheets")
    ana.write_file("sheets/plan.dwg", make_content("original"))
    require(wait_until(lambda: bob.read_file("sheets/plan.dwg"), 60), "bob loads the original")
    bob.write_file("sheets/plan.dwg", make_content("bob's edit", 5000))
    wait_for_size(ana, "sheets/plan.dwg", 5000)
    time.sleep(ARRIVAL_WINDOW_SECONDS)  # Until then, any delete of bob's version makes a copy.

    ana.delete_tree("sheets")
    ana.make_directory("sheets")
    ana.write_file("sheets/plan.dwg", make_content("ana's edit"))
    drain_gateway(london)
    check(wait_until(lambda: "bob's edit" in read_labels(ana).values(), 5), "bob's edit has a name", read_labels(ana))


run_scenario(run_test)
