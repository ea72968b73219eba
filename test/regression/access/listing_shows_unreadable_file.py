#!/usr/bin/python3
"""K48: a listing has the name of a file to which the user has no access. Access-based enumeration is not implemented.

--control lets the user read the file.
"""
from accesslib import IS_CONTROL, allow_users, check, is_denied, require, run_scenario, try_call


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.make_directory("project", allow_users("alice", "bob"))
    alice.write_file("project/salaries.xlsx", b"content", allow_users("alice", "bob") if IS_CONTROL else allow_users("alice"))
    require(is_denied(try_call(bob.read_file, "project/salaries.xlsx")) != IS_CONTROL, "the ACL decides whether bob reads the file")
    denied_names = [name for name in bob.list_directory("project") if is_denied(try_call(bob.read_file, f"project/{name}"))]
    check(not denied_names, f"bob's listing has no unreadable file: {denied_names}")


run_scenario(run_test, "--no-delay", site_count=1)
