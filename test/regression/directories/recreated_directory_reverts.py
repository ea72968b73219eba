#!/usr/bin/python3
"""A recreated directory gets the spelling and the owner of the deleted one (B8, C1, A9, A10).

alice deletes `tender` while its large file is unstored, and bob makes `TENDER`. --control: the file is stored first.
"""
import time

from accesslib import IS_CONTROL, allow_users, check, format_descriptor, is_denied, make_content, require, run_scenario, try_call


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.make_directory("tender")
    cluster.drain_sites(0)
    alice.write_file("tender/scan.e57", make_content("scan", 12 << 20))
    time.sleep(1)
    if IS_CONTROL:
        cluster.drain_sites(0)
    alice.delete("tender/scan.e57")
    alice.delete("tender")
    bob.make_directory("TENDER")
    require("owner bob" in format_descriptor(bob.get_acl("TENDER")), "bob owns the new directory")
    cluster.drain_sites()
    names, descriptor = bob.list_directory(""), format_descriptor(bob.get_acl("TENDER"))
    check(names == ["TENDER"], f"the directory keeps its spelling: {names}")
    check("owner bob" in descriptor, f"bob still owns it: {descriptor}")
    bob.set_acl("TENDER", allow_users("bob", flags=3))
    check(is_denied(try_call(alice.set_acl, "TENDER", allow_users("alice", "bob", flags=3))), "alice cannot change the ACL of bob's private directory")


run_scenario(run_test, site_count=1, config='store.upload_limit = "8 Mbit/s"')
