#!/usr/bin/python3
"""leads-13: the gc of an earlier release has collected a restricted file's ACL. A write of its key must not open it to everyone.

Needs SITEFS_FORMAT_2_BIN. --control leaves out the gc run.
"""
import os
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london = cluster.add_site("london", os.path.abspath(os.environ["SITEFS_FORMAT_2_BIN"]))
    ana = london.connect("ana")
    cluster.put_object("salaries.csv", make_content("January"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"salaries.csv": "January"}), "the file appears")
    ana.set_acl("salaries.csv", ["ana"])
    london.drain_saves()
    ana.delete("salaries.csv")
    london.drain_saves()
    time.sleep(3)
    require(IS_CONTROL or london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    london.stop_gateway()
    london.bin_directory = BIN_DIRECTORY
    london.start_gateway()
    cluster.put_object("salaries.csv", make_content("February"))
    result, eve = london.run_command("import"), london.connect("eve")
    require(wait_until(eve.read_labels), "the file returns")
    check_equal((result.returncode, eve.read_labels()), (0 if IS_CONTROL else 3, {"salaries.csv": "STATUS_ACCESS_DENIED"}), "exit status of import, and what eve reads")


run_scenario(run_test)
