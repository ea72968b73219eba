#!/usr/bin/python3
"""clients10-3: a user deletes a file that a colleague has open, and cannot create it again. Another user is then removed from the project.

The gateway undoes the delete after the last close. The removed user must not read the file. --control omits the refused create.
"""
import time

from accesslib import IS_CONTROL, allow_users, check, make_content, require, run_scenario, try_call


def run_test(cluster):
    alice, bob, carol = (cluster.connect(0, user) for user in ("alice", "bob", "carol"))
    alice.make_directory("project", allow_users("alice", "bob", "carol", flags=3))
    alice.write_file("project/fees.xlsx", make_content("fees"))
    cluster.drain_sites()
    handle = bob.open("project/fees.xlsx")
    alice.delete("project/fees.xlsx")
    if not IS_CONTROL:
        require(repr(try_call(alice.write_file, "project/fees.xlsx", make_content("new"))) == "DELETE_PENDING", "the create is refused")
    alice.set_acl("project", allow_users("alice", "bob", flags=3))
    for name in alice.list_directory("project"):
        print(f"set_acl of {name}:", try_call(alice.set_acl, f"project/{name}", allow_users("alice", "bob")))
    bob.close(handle)
    time.sleep(8)
    result = try_call(carol.read_file, "project/fees.xlsx")
    check(not isinstance(result, bytes), "carol cannot read project/fees.xlsx", repr(result)[:24])


run_scenario(run_test, "--no-delay", site_count=1)
