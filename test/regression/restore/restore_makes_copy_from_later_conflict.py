#!/usr/bin/python3
"""operator6-4 (O25): a restore to a time before a conflict brings back the copy of that conflict, which was resolved.

--control leaves out the conflict.
"""
import json
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until
from operator_harness import mark_time


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("report.csv", make_content("first"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"report.csv": "first"}), "the file appears")
    if not IS_CONTROL:
        ana.write_file("report.csv", make_content("edited"))
    site.drain_saves()
    restore_time, expected_labels = mark_time(), ana.read_labels()
    time.sleep(3)
    cluster.put_object("report.csv", make_content("later"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: "later" in ana.read_labels().values()), "the new content appears")
    for conflict in json.loads(site.run_command("conflicts", "--json").stdout):
        require(site.run_command("conflicts", "resolve", conflict["id"], "--keep", "original").returncode == 0, "resolve succeeds")
    site.run_command("restore", "/", "--at", restore_time, "--delete-newer")
    check_equal(ana.read_labels(), expected_labels, "the files after the restore")


run_scenario(run_test)
