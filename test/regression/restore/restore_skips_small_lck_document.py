#!/usr/bin/python3
"""limits-1: a restore of a directory skips a small document `doors.lck` with no file `doors` beside it, and Previous Versions omits it (C38).

--control: the document has an ordinary name.
"""
from operator_harness import *

NAME = "doors.dat" if IS_CONTROL else "doors.lck"


def run_test(cluster):
    alice, path = cluster.connect(0, "alice"), f"project/{NAME}"
    alice.make_directory("project")
    alice.write_file(path, make_content("good", 400))
    cluster.drain(delay=2)
    restore_time, snapshot_seconds = mark_time(), int(time.time())
    time.sleep(1)
    alice.write_file(path, make_content("damaged", 400))
    cluster.drain()
    check_equal(list(alice.list_directory("project", as_of=snapshot_seconds)), [NAME], "Previous Versions lists the document")
    cluster.run_command(0, "restore", "project", "--at", restore_time)
    check_equal(alice.read_label(path), "good", "the document is restored")


run_scenario(run_test, "--no-delay", "--sites", "1")
