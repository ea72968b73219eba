#!/usr/bin/python3
"""history10-4 (C24): deleting a file that the device has read makes a conflict copy, so its directory cannot be removed.

Within 30 s of their arrival from another office, Ben reads `old/plan.dwg` and `new/plan.dwg`, removes `old`,
renames `new` to `old`, and removes that too.
With --control, he renames `new` to `other`.
"""
from testlib import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    ana, ben, name = cluster.connect("site01", "ana"), cluster.connect("site02", "ben"), "other" if IS_CONTROL else "old"
    for directory in "old", "new":
        ana.make_directory(directory)
        ana.write_file(f"{directory}/plan.dwg", make_content(directory))
    cluster.wait_for_convergence()
    for directory in "new", "old":
        ben.read_file(f"{directory}/plan.dwg")
    ben.delete("old/plan.dwg")
    ben.delete("old")
    ben.rename("new", name)
    ben.delete(f"{name}/plan.dwg")
    cluster.wait_for_convergence()
    check_equal(ben.read_labels(name), {}, f"`{name}` is empty")


run_scenario(run_test, "--sites", "2", "--no-delay")
