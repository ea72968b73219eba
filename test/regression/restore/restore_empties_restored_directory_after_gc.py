#!/usr/bin/python3
"""operator6-5 (O27): restore --delete-newer deletes the files of a directory that was restored once, after gc has removed their first names.

--control leaves out the gc runs.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario
from operator_harness import mark_time


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("tower")
    for name in "plan", "section":
        ana.write_file(f"tower/{name}.dwg", make_content(name))
    site.drain_saves()
    restore_time, expected_labels = mark_time(), ana.read_labels()
    ana.delete_tree("tower")
    require(site.run_command("restore", "tower", "--at", restore_time).returncode == 0, "the first restore succeeds")
    site.drain_saves()
    for _ in range(0 if IS_CONTROL else 2):
        time.sleep(3)
        require(site.run_command("gc", "--retention", "1s", "--force").returncode == 0, "gc succeeds")
    site.run_command("restore", "tower", "--at", restore_time, "--delete-newer")
    check_equal(ana.read_labels(), expected_labels, "the files after the second restore")


run_scenario(run_test)
