#!/usr/bin/python3
"""rights4-3: one office removes a directory, and removes carol from the whole project. A cut-off office makes a subdirectory in it, with a file.

carol must not read that file. --control omits the removal of the directory.
"""
from accesslib import IS_CONTROL, allow_users, check, make_content, require, run_scenario, try_call

NEW_PATH = "project/draft/week 2/fees.xlsx"


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project", allow_users("alice", "bob", "carol", flags=3))
    alice.make_directory("project/draft")
    cluster.drain_sites()
    cluster.apply_fault("partition", "site02")
    if not IS_CONTROL:
        alice.delete("project/draft")
    alice.set_acl("project", allow_users("alice", "bob", flags=3))
    if IS_CONTROL:
        alice.set_acl("project/draft", allow_users("alice", "bob", flags=3))
    require(cluster.run_command(0, "drain", "--timeout", "60s").returncode == 0, "site01 drains")
    bob.make_directory("project/draft/week 2")
    bob.write_file(NEW_PATH, make_content("created after the revocation"))
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites(3)
    cluster.drain_sites(3)
    require(isinstance(try_call(alice.read_file, NEW_PATH), bytes), f"alice reads {NEW_PATH}")
    result = try_call(cluster.connect(0, "carol").read_file, NEW_PATH)
    check(not isinstance(result, bytes), f"carol cannot read {NEW_PATH}", repr(result)[:32])


run_scenario(run_test, "--no-delay")
