#!/usr/bin/python3
"""A16, O27. A directory is deleted, made again and restricted. `restore` puts its files back readable by the revoked user,
whom history denies.

--control: only the file is deleted.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.make_directory("hr")
    alice.write_file("hr/pay.xlsx", make_content("SECRET"))
    cluster.drain()
    snapshot_time = int(time.time()) + 1
    time.sleep(1.1)
    restore_time = mark_time()
    alice.delete("hr/pay.xlsx")
    if not IS_CONTROL:
        alice.delete("hr")
        cluster.drain()
        alice.make_directory("hr")
    cluster.drain()
    alice.set_acl("hr", ["alice"])
    cluster.drain()
    check_equal(bob.read_label("hr/pay.xlsx", snapshot_time), "STATUS_ACCESS_DENIED", "bob's read through Previous Versions")
    cluster.run_command(0, "restore", "hr", "--at", restore_time)
    check_equal([client.read_label("hr/pay.xlsx") for client in (alice, bob)], ["SECRET", "STATUS_ACCESS_DENIED"], "alice's and bob's reads of the restored file")


run_scenario(run_test, "--sites", "1", "--no-delay")
