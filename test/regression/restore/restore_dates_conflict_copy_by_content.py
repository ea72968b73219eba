#!/usr/bin/python3
"""feed6-4 (O25): a restore takes a gateway's conflict copy for as old as its content. If an earlier copy had its name
at the time of the request, that one is not restored, and the command exits with 0.

--control leaves out the second conflict.
"""
import time

from operator_harness import mark_time
from testlib import IS_CONTROL, check, make_content, require, run_scenario

PATH, COPY_PATH = "plan.dwg", "plan (conflict site01).dwg"


def run_test(cluster):
    ana, ben, observer = cluster.connect("site01", "ana"), cluster.connect("site01", "ben"), cluster.connect("site01")
    ana.write_file(PATH, make_content("original"))
    ben.read_file(PATH)
    ana.write_file(PATH, make_content("first edit of ana"))
    ben.write_file(PATH, make_content("edit of ben"))
    cluster.wait_for_convergence()
    restore_time, expected_labels = mark_time(), observer.read_labels()
    require(expected_labels.get(COPY_PATH) == "first edit of ana", "the stale save makes a copy")
    time.sleep(3)
    ben.delete(COPY_PATH)
    cluster.drain()
    if not IS_CONTROL:
        ana.write_file(PATH, make_content("second edit of ana"))
    cluster.wait_for_convergence()
    result = cluster.run_command("site01", "restore", "/", "--at", restore_time, "--delete-newer")
    print(result.stdout)
    require(result.returncode == 0, "the restore succeeds")
    labels = observer.read_labels()
    check(labels == expected_labels, f"the files are {expected_labels}", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
