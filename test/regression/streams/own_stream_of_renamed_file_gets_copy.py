#!/usr/bin/python3
"""history10-8 (C20): the only user of a file gets a conflict copy for rewriting a named stream that she saved through a temporary file.

With --control, she reads the stream first.
"""
from testlib import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    ana = cluster.connect("site01", "ana")
    for path, label in ("plan.dwg", "first"), ("save.tmp", "second"):
        ana.write_file(path, make_content(label))
        ana.write_file(f"{path}:notes", make_content(f"{label} notes"))
    ana.rename("save.tmp", "plan.dwg", True)
    if IS_CONTROL:
        ana.read_file("plan.dwg:notes")
    ana.write_file("plan.dwg:notes", make_content("third notes"))
    cluster.wait_for_convergence()
    check_equal(ana.read_labels(), {"plan.dwg": "second"}, "there is no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
