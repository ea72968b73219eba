#!/usr/bin/python3
"""history8-5: a file that its only editor has read, saved and deleted must not return as a conflict copy.

The file has a name like Excel's temporary ones. The save and the delete are made in a short outage, and the name is then reused.
--control names the file plan.dwg.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

NAME = "plan.dwg" if IS_CONTROL else "E2024001"


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.write_file(NAME, make_content("version 1"))
    cluster.wait_for_convergence()
    ben.read_file(NAME)
    cluster.apply_fault("partition", "site02")
    ben.write_file(NAME, make_content("version 2"))
    ben.read_file(NAME)
    ben.delete(NAME)
    time.sleep(6)
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    ben.write_file("new.tmp", make_content("other document"))
    ben.rename("new.tmp", NAME)
    cluster.wait_for_convergence()
    check_equal(ben.read_labels(), {NAME: "other document"}, "only the new file exists")


run_scenario(run_test, "--sites", "2")
