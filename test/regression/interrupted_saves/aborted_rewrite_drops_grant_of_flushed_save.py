#!/usr/bin/python3
"""Alice overwrites a private file through an exclusive handle, flushes, grants Carol access and flushes again. Then she
empties the file for her next save, and loses her connection.

The flushed save becomes the version, and must have the acknowledged grant (C5; smb.md, "Open files"). --control
disconnects without emptying the file.
"""
import struct

from accesslib import FULL, IS_CONTROL, OVERWRITE_IF, allow_users, check, run_scenario, try_call, wait_until


def run(cluster):
    alice, observer, carol = cluster.connect(0, "alice"), cluster.connect(0, "alice"), cluster.connect(0, "carol")
    alice.write_file("offer.xlsx", b"private", allow_users("alice"))
    handle = alice.open("offer.xlsx", FULL, OVERWRITE_IF, sharing=0)
    alice.write(handle, b"public")
    alice.flush(handle)
    alice.set_info(handle, 3, 0, allow_users("alice", "carol"), 4)
    alice.flush(handle)
    if not IS_CONTROL:
        alice.set_info(handle, 1, 20, struct.pack("<Q", 0))
    alice.disconnect()
    wait_until(lambda: try_call(observer.read_file, "offer.xlsx") == b"public")
    cluster.drain_sites()
    check(try_call(carol.read_file, "offer.xlsx") == b"public", "Carol reads the flushed save")


run_scenario(run, "--no-delay", site_count=1)
