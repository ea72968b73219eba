#!/usr/bin/python3
"""`conflicts resolve --keep copy` gives the document the ACL that the copy got when it was made.

A user whose access was revoked after the collision can then read and write the document again, at every site.
--control: the access is revoked before the collision.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    revoke_access = lambda: (alice.set_acl("plan.dwg", ["admin", "alice", "bob"]), cluster.drain())
    alice.write_file("plan.dwg", make_content("first"))
    cluster.drain()
    if IS_CONTROL:
        revoke_access()
    wait_until(lambda: bob.read_file("plan.dwg"))
    alice.write_file("plan.dwg", make_content("by alice"))
    cluster.drain()
    bob.write_file("plan.dwg", make_content("by bob"))
    cluster.drain()
    wait_until(lambda: cluster.query_json(0, "conflicts"))
    if not IS_CONTROL:
        revoke_access()
    mallory = cluster.connect(1, "mallory")
    if not wait_until(lambda: mallory.read_label("plan.dwg") == "STATUS_ACCESS_DENIED"):
        raise RuntimeError("the revocation did not reach site02")

    cluster.run_command(0, "conflicts", "resolve", cluster.query_json(0, "conflicts")[0]["id"], "--keep", "copy")
    alice.read_file("plan.dwg")
    alice.write_file("plan.dwg", make_content("saved after the revocation"))
    cluster.drain(delay=2)
    for index in (0, 1):
        check_equal(cluster.connect(index, "mallory").read_label("plan.dwg"), "STATUS_ACCESS_DENIED", f"mallory cannot read plan.dwg at site index {index}")
    try:
        mallory.write_file("plan.dwg", make_content("by mallory"))
        check(False, "mallory cannot write plan.dwg")
    except SMBError:
        pass


run_scenario(run_test, "--sites", "2", "--no-delay")
