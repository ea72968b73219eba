#!/usr/bin/python3
"""operator5-8: Bob renames Alice's file to a name and on to another. She renames a second file to the vacated name, and
the first, which is still live, gets a conflict copy there (C36).

--control: she reads the first file while it has that name.
"""
from operator_harness import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    for name in ("first.dwg", "second.dwg"):
        alice.write_file(name, make_content(name))
    bob.read_file("first.dwg")
    bob.rename("first.dwg", "plan.dwg")
    if IS_CONTROL:
        alice.read_file("plan.dwg")
    bob.rename("plan.dwg", "kept.dwg")
    alice.rename("second.dwg", "plan.dwg")
    check_equal(sorted(alice.list_directory()), ["kept.dwg", "plan.dwg"], "the renames make no copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
