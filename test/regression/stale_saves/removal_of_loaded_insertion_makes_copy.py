#!/usr/bin/python3
"""load-undo-1: a user who has loaded two versions removes exactly what the second has inserted, and makes another edit, which makes a conflict copy.

--control: the user has loaded only the second version.
"""
from pairlib import *

PATH = "plan.pln"


def run_test(cluster):
    london = cluster.start_single("london")
    ana, bob = london.connect("ana"), london.connect("bob")
    first = random.Random("first").randbytes(4000)
    ana.write_file(PATH, first)
    if not IS_CONTROL:
        bob.read_file(PATH)
    ana.write_file(PATH, first[:2761] + random.Random("insertion").randbytes(65) + first[2761:])
    second = bob.read_file(PATH)
    bob.write_file(PATH, second[:1577] + random.Random("edit").randbytes(40) + second[1617:2761] + second[2826:])
    drain_gateway(london)
    names = list(bob.list_directory())
    check(names == [PATH], "an edit of the current version makes no copy", names)


run_scenario(run_test)
