#!/usr/bin/python3
"""A16, O27. A file is deleted, and another takes its name and is moved away. `restore` then ignores the directory's revocation.

--control: the name is not reused.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    for directory in "hr", "public":
        alice.make_directory(directory)
    alice.set_acl("hr", ["alice", "bob"])
    alice.write_file("hr/pay.xlsx", make_content("SECRET"))
    cluster.drain()
    snapshot_time = int(time.time()) + 1
    time.sleep(1.1)
    restore_time = mark_time()
    alice.delete("hr/pay.xlsx")
    cluster.drain()
    if not IS_CONTROL:
        bob.write_file("hr/pay.xlsx", make_content("a blank form"))
        cluster.drain()
        bob.rename("hr/pay.xlsx", "public/form.xlsx")
        cluster.drain()
    alice.set_acl("hr", ["alice"])
    cluster.drain()
    check_equal(bob.read_label("hr/pay.xlsx", snapshot_time), "STATUS_ACCESS_DENIED", "bob's read through Previous Versions")
    cluster.run_command(0, "restore", "hr", "--at", restore_time)
    check_equal([client.read_label("hr/pay.xlsx") for client in (alice, bob)], ["SECRET", "STATUS_ACCESS_DENIED"], "alice's and bob's reads of the restored file")


run_scenario(run_test, "--sites", "1", "--no-delay")
