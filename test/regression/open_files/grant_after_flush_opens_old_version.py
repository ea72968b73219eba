#!/usr/bin/python3
"""Alice overwrites a private file through an exclusive handle, flushes, and grants Carol access before the CLOSE.

The grant is for the new data, so Carol must never read the old (smb.md, "Open files"; A16). --control grants before the FLUSH.
"""
from accesslib import FULL, IS_CONTROL, OVERWRITE_IF, allow_users, check, require, run_scenario, try_call


def run(cluster):
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    alice.write_file("offer.xlsx", b"private", allow_users("alice"))
    cluster.drain_sites()
    handle = alice.open("offer.xlsx", FULL, OVERWRITE_IF, sharing=0)
    alice.write(handle, b"public")
    if not IS_CONTROL:
        alice.flush(handle)
    alice.set_info(handle, 3, 0, allow_users("alice", "carol"), 4)
    alice.flush(handle)
    cluster.drain_sites()
    check(try_call(carol.read_file, "offer.xlsx") != b"private", "Carol cannot read the old version during the save")
    alice.close(handle)
    cluster.drain_sites()
    require(try_call(carol.read_file, "offer.xlsx") == b"public", "Carol reads the new version")
    check(b"private" not in [try_call(carol.read_file, path) for path in carol.list_versions("offer.xlsx")], "Carol cannot read it in the history")


run_scenario(run)
