#!/usr/bin/python3
"""A read-only handle holds a lock and has read the second half of a file. A colleague takes another lock and rewrites the file in place.

The handle must read one version (B7, C8). --control leaves the colleague's lock out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

SHARED_LOCK = 0x11


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("plan.dwg", b"0" * 12)
    reader = bob.open("plan.dwg")
    bob.lock_range(reader, 100, 1, SHARED_LOCK)
    content = bob.read(reader, 6)
    writer = alice.open("plan.dwg", READ_WRITE)
    if not IS_CONTROL:
        alice.lock_range(writer, 101, 1)
    alice.write(writer, b"A" * 12)
    alice.close(writer)
    check_equal(bob.read(reader, 0, 6) + content, b"0" * 12, "one handle reads one version")


run_scenario(run, "--sites", "1", "--no-delay")
