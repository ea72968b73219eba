#!/usr/bin/python3
"""default-1: in a volume whose root has no ACL yet, a user must not be able to lock the owner out of a directory.

--control gives users only Modify on the root first.
"""
from accesslib import *


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    if IS_CONTROL:
        cluster.connect(0, "admin").set_acl("", encode_descriptor([encode_ace("admin", FULL, 3), encode_ace(EVERYONE, MODIFY, 3)]))
    alice.make_directory("project")
    check(is_denied(try_call(bob.set_acl, "project", allow_users("bob"))), "bob cannot change the ACL of alice's directory")


run_scenario(run, site_count=1)
