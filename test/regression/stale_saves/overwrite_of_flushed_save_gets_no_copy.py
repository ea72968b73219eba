#!/usr/bin/python3
"""Bob saves by FLUSH and keeps the file open. Alice, in the same office, has the older version and overwrites the file just afterwards.

Bob's acknowledged edit needs a conflict copy (B13, C1, C28), also if a byte-range lock of his still hides it (C4, C38).
--control waits until the flush has become a version, and takes no lock.
"""
import struct
import time

from accesslib import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check,
    get_label,
    make_content,
    run_scenario,
    try_call,
)

LOCK_COMMAND, LOCK_OFFSET, EXCLUSIVE_LOCK = 10, 0x7FFFFFE0, 0x12


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    for directory in ("flushed", "locked"):
        path = f"{directory}/plan.dwg"
        alice.make_directory(directory)
        alice.write_file(path, make_content("base", 4096))
        handle = bob.open(path, READ_WRITE)
        bob.read(handle)
        if directory == "locked" and not IS_CONTROL:
            bob.call(LOCK_COMMAND, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", LOCK_OFFSET, 1, EXCLUSIVE_LOCK, 0))
        bob.write(handle, make_content("bob", 4096))
        bob.flush(handle)
        time.sleep(8 if IS_CONTROL else 0)
        overwrite = alice.open(path, READ_WRITE, OVERWRITE_IF)
        alice.write(overwrite, make_content("alice", 4096))
        alice.close(overwrite)
        bob.close(handle)
        cluster.drain_sites()
        named = [get_label(bob.read_file(f"{directory}/{name}")) for name in bob.list_directory(directory)]
        history = [get_label(try_call(bob.read_file, version)) for version in bob.list_versions(path)]
        check("bob" in named, f"bob's edit of {path} has a name: files {named}, history {history}")


run_scenario(run, site_count=1)
