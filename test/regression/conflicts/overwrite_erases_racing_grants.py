#!/usr/bin/python3
"""Alice grants Carol access during her overwrite. Another office grants Bob access, which arrives before her CLOSE.

Both additions must apply (A14, C20). --control closes before the second grant.
"""
from accesslib import FULL, IS_CONTROL, OVERWRITE_IF, allow_users, check, get_user_sid, run_scenario, try_call


def run(cluster):
    alice, administrator = cluster.connect(0, "alice"), cluster.connect(1, "admin")
    alice.write_file("plan.dwg", b"version 1", allow_users("alice", "admin"))
    cluster.drain_sites()
    handle = alice.open("plan.dwg", FULL, OVERWRITE_IF)
    alice.write(handle, b"version 2")
    alice.set_info(handle, 3, 0, allow_users("alice", "admin", "carol"), 4)
    if IS_CONTROL:
        alice.close(handle)
    cluster.drain_sites()
    current_users = [user for user in ("alice", "admin", "carol") if get_user_sid(user) in administrator.get_acl("plan.dwg")]
    administrator.set_acl("plan.dwg", allow_users(*current_users, "bob"))
    cluster.drain_sites()
    if not IS_CONTROL:
        alice.close(handle)
    cluster.drain_sites()
    for user in ("carol", "bob"):
        result = try_call(cluster.connect(1, user).read_file, "plan.dwg")
        check(result == b"version 2", f"{user} reads the file: {result!r}")


run_scenario(run)
