#!/usr/bin/python3
"""dashboard-4: `restore` must not report success for a file that another office has open for writing, whose close then displaces the result.

With --control that office has closed the file.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(1, "bob")
    alice.write_file("plan.dwg", make_content("first"))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    alice.write_file("plan.dwg", make_content("second"))
    cluster.drain(delay=2)
    require(get_label(bob.read_file("plan.dwg")) == "second", "the other office has the second version")
    handle = bob.open("plan.dwg", READ_WRITE, sharing=1)
    require(wait_until(lambda: "plan.dwg" in cluster.run_command(0, "open-files").stdout), "the first office lists the writer")
    if IS_CONTROL:
        bob.close(handle)
        require(wait_until(lambda: "plan.dwg" not in cluster.run_command(0, "open-files").stdout), "the first office lists no writer")
    result = cluster.run_command(0, "restore", "plan.dwg", "--at", restore_time)
    check_equal(result.returncode, 0 if IS_CONTROL else 3, "the exit code")
    check_equal(get_label(alice.read_file("plan.dwg")), "first" if IS_CONTROL else "second", "the content")
    check(IS_CONTROL or "bob at site02" in result.stdout, "the output names the writer", result.stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")
