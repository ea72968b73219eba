#!/usr/bin/python3
"""Alice overwrites a restricted file with public data, and grants Carol access to that. Bob's overwrite with restricted data overlaps hers.

Her grant must take effect with her data only (A9, and "Open files" in docs/smb.md). It must not open Bob's data if she is disconnected,
and it must not be lost if he is. --control ends Alice's overwrite before Bob's begins.
"""
import time

from accesslib import IS_CONTROL, OVERWRITE_IF, READ_WRITE, allow_users, check, is_denied, run_scenario, try_call


def run_overwrites(cluster, path, disconnected_user):
    """Returns the result of Carol's read after both overwrites."""
    clients, handles = {user: cluster.connect(0, user) for user in ("alice", "bob")}, {}

    def begin_overwrite(user, data):
        handles[user] = clients[user].open(path, READ_WRITE, OVERWRITE_IF)
        clients[user].write(handles[user], data)

    def end_overwrite(user):
        handle = handles.pop(user)
        if user == disconnected_user:
            clients[user].disconnect()
            time.sleep(2)
        else:
            clients[user].close(handle)

    clients["alice"].write_file(path, b"restricted 1", allow_users("alice", "bob"))
    clients["bob"].read_file(path)
    begin_overwrite("alice", b"public")
    clients["alice"].set_acl(path, allow_users("alice", "bob", "carol"))
    if IS_CONTROL:
        end_overwrite("alice")
    begin_overwrite("bob", b"restricted 2")
    for user in sorted(handles, key=lambda name: name != disconnected_user):
        end_overwrite(user)
    return try_call(cluster.connect(0, "carol").read_file, path)


def run(cluster):
    result = run_overwrites(cluster, "first.dwg", disconnected_user="alice")
    check(is_denied(result), f"Carol cannot read Bob's data: {result}")
    result = run_overwrites(cluster, "second.dwg", disconnected_user="bob")
    check(result == b"public", f"Carol can read Alice's data: {result!r}")


run_scenario(run, site_count=1)
