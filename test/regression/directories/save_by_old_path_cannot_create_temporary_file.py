#!/usr/bin/python3
"""tree3-3 (C17): another office renames the directory of an open document. Its editor looks the directory up, as Linux and macOS do, and
saves through a temporary file of sed, GLib or Python.

The old path must serve that save. --control omits the lookup.
"""
from testlib import CREATE, IS_CONTROL, SMBError, check_equal, make_content, run_scenario

TEMPORARY_NAMES = ["sedAb12Cd", ".goutputstream-AB12CD", "tmpk3j2h1x9"]


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    for index in range(len(TEMPORARY_NAMES)):
        ana.make_directory(f"current{index}")
        ana.write_file(f"current{index}/plan.txt", make_content("original"))
    cluster.wait_for_convergence()
    for index, name in enumerate(TEMPORARY_NAMES):
        handle = ana.open(f"current{index}/plan.txt")
        ana.read(handle)
        ben.rename(f"current{index}", f"issued{index}")
        cluster.wait_for_convergence()
        if not IS_CONTROL:
            ana.exists(f"current{index}")
        status = "SUCCESS"
        try:
            ana.write_file(f"current{index}/{name}", make_content("edit"), CREATE)
            ana.close(handle)
            ana.rename(f"current{index}/{name}", f"current{index}/plan.txt", True)
        except SMBError as error:
            status = error.name
        check_equal((status, ana.read_label(f"issued{index}/plan.txt")), ("SUCCESS", "edit"), f"the save through {name} is accepted")


run_scenario(run_test, "--sites", "2", "--no-delay")
