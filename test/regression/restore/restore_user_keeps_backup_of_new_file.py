#!/usr/bin/python3
"""operator2-8: `restore --user` never deletes the backup of a file that the user created by temporary file at a deleted name (O26).

--control: the user creates the file in place.
"""
from operator_harness import IS_CONTROL, check_equal, get_labels, make_content, mark_time, run_scenario


def run_test(cluster):
    alice, mallory = cluster.connect(0), cluster.connect(0, "mallory")
    alice.write_file("plan.dwg", make_content("deleted plan"))
    cluster.drain()
    alice.delete("plan.dwg")
    cluster.drain()
    restore_time = mark_time()
    mallory.write_file("plan.dwg" if IS_CONTROL else "first.tmp", make_content("first save"))
    if not IS_CONTROL:
        mallory.rename("first.tmp", "plan.dwg")
    cluster.drain()
    mallory.write_file("second.tmp", make_content("second save"))
    mallory.rename("plan.dwg", "plan.bak")
    mallory.rename("second.tmp", "plan.dwg")
    cluster.drain()
    check_equal(cluster.run_command(0, "restore", "/", "--at", restore_time, "--user", "mallory").returncode, 0, "exit code of restore")
    check_equal(get_labels(alice.read_tree()), {}, "no file of mallory remains")


run_scenario(run_test, "--sites", "1", "--no-delay")
