#!/usr/bin/python3
"""O27. A file is moved out of a directory, which is restricted later. Restoring a version from before the move
locks out the file's users, although no ACL of the file has changed and they can open that version.

--control: the former directory is not restricted.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    for directory in "inbox", "tower":
        alice.make_directory(directory)
    alice.write_file("inbox/plan.dwg", make_content("intact"))
    cluster.drain()
    restore_time = mark_time()
    alice.write_file("inbox/plan.dwg", make_content("mistake"))
    alice.rename("inbox/plan.dwg", "tower/plan.dwg")
    cluster.drain()
    if not IS_CONTROL:
        alice.set_acl("inbox", ["carol"])
        cluster.drain()
    check("intact" in get_labels(bob.read_tree("tower/.sitefs-versions/plan.dwg")).values(), "bob can open the version")
    check_equal(cluster.run_command(0, "restore", "tower/plan.dwg", "--at", restore_time).returncode, 0, "the exit code")
    check_equal([client.read_label("tower/plan.dwg") for client in (alice, bob)], ["intact"] * 2, "alice and bob read the restored file")


run_scenario(run_test, "--sites", "1", "--no-delay")
