#!/usr/bin/python3
"""Alice overwrites a private file through an exclusive handle and flushes. She empties it again, writes a public text and
grants Carol access. Then she loses her connection, so the flushed, private save becomes the version.

The grant was for the discarded data, so Carol must not read that (A16; smb.md, "Open files"). --control flushes the public text.
"""
import struct

from accesslib import FULL, IS_CONTROL, OVERWRITE_IF, allow_users, check, run_scenario, try_call, wait_until


def run(cluster):
    alice, observer, carol = cluster.connect(0, "alice"), cluster.connect(0, "alice"), cluster.connect(0, "carol")
    alice.write_file("offer.xlsx", b"private 1", allow_users("alice"))
    handle = alice.open("offer.xlsx", FULL, OVERWRITE_IF, sharing=0)
    alice.write(handle, b"private 2")
    alice.flush(handle)
    alice.set_info(handle, 1, 20, struct.pack("<Q", 0))
    alice.write(handle, b"public")
    alice.set_info(handle, 3, 0, allow_users("alice", "carol"), 4)
    if IS_CONTROL:
        alice.flush(handle)
    alice.disconnect()
    wait_until(lambda: try_call(observer.read_file, "offer.xlsx") in (b"private 2", b"public"))
    cluster.drain_sites()
    check(try_call(carol.read_file, "offer.xlsx") != b"private 2", "Carol cannot read the private save")


run_scenario(run, "--no-delay", site_count=1)
