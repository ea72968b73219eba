#!/usr/bin/python3
"""history10-9 (C27): after swapping two files that she has read, a user replaces one with the other and gets a conflict copy.

The replacing file has had a third name meanwhile. With --control, it has not.
"""
from testlib import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    for name in "a.dwg", "b.dwg":
        ben.write_file(name, make_content(name))
    cluster.wait_for_convergence()
    ana.read_labels()
    for source, destination in ("a.dwg", "swap"), ("b.dwg", "a.dwg"), ("swap", "b.dwg"):
        ana.rename(source, destination)
    if not IS_CONTROL:
        ana.rename("b.dwg", "c.dwg")
    ana.rename("b.dwg" if IS_CONTROL else "c.dwg", "a.dwg", True)
    cluster.wait_for_convergence()
    check_equal(ana.read_labels(), {"a.dwg": "a.dwg"}, "there is no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
