#!/usr/bin/python3
"""A scanner reads a colleague's version, and an editor with neither handle nor lock file then saves an incompressible edit of the older one.

--control leaves out the scan.
"""
import os

from conflict_harness import IS_CONTROL, check, run_scenario


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    for is_read in (True, not IS_CONTROL):
        alice.write_file("p/plan.psd", os.urandom(4000))
        cluster.wait_for_convergence("p")
        if is_read:
            bob.read_file("p/plan.psd")
    bob.write_file("p/plan.psd", os.urandom(4000))
    names = list(cluster.wait_for_convergence("p"))
    check(len(names) == 2, "both edits have a name", names)


run_scenario(run_case, "--sites", "2")
