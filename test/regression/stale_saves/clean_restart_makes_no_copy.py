#!/usr/bin/python3
"""After a clean restart, a user replaces an old version unread. Only a restart that may be a restore makes a copy of it.

--control leaves out the restart.
"""
from conflict_harness import *

PATH = "project/plan.dwg"


def run_test(cluster):
    for action in () if IS_CONTROL else ("stop", "start"):
        cluster.apply_fault(action, 0)
    bob = cluster.connect(1, "bob")
    bob.make_directory("project")
    bob.write_file(PATH, make_content("bob"))
    cluster.wait_for_convergence("project")
    time.sleep(33)  # A save without a record makes a copy of a version that is less than 30 s old.
    cluster.connect(0, "alice").write_file(PATH, make_content("alice"))
    labels = cluster.wait_for_convergence("project")
    check(set(labels.values()) == {"alice"}, "there is no copy", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
