#!/usr/bin/python3
"""limits-2 (C20): two offices write equal bytes to one named stream, and one also edits the data. That makes a needless conflict copy.

--control leaves the data unchanged.
"""
from testlib import IS_CONTROL, OPEN, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.write_file("plan.dwg", make_content("base"))
    require(wait_until(lambda: ben.read_label("plan.dwg") == "base"), "the file reaches site02")
    cluster.apply_fault("partition", "site02")
    for client in ana, ben:
        client.write_file("plan.dwg:notes", b"approved")
    if not IS_CONTROL:
        ben.write_file("plan.dwg", make_content("edited"), OPEN)
    cluster.drain("site01")
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    labels = ben.read_labels()
    check(list(labels) == ["plan.dwg"], "there is no conflict copy", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
