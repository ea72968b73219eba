#!/usr/bin/python3
"""saves4-3: Alice opens a new file for reading while Bob still has it open. After his flush has become a version, he saves another in
place under a byte-range lock.

Her handle must read one version (B7, C8). --control leaves the lock out.
"""
from client_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, require, run_scenario, wait_until

PATH, LOCK_OFFSET = "plan.dwg", 1 << 29


def run_test(server):
    alice, bob, observer = server.connect(0), server.connect(0), server.connect(1)
    writer = bob.open(PATH, READ_WRITE, CREATE)
    bob.write(writer, b"1" * 8)
    reader = alice.open(PATH)
    bob.flush(writer)
    require(wait_until(lambda: observer.read_file(PATH) == b"1" * 8, 60), "version 1 reaches the second site")
    first_half = alice.read(reader, 0, 4)
    if not IS_CONTROL:
        bob.lock_range(writer, LOCK_OFFSET, 1)
    bob.write(writer, b"2" * 10)
    bob.close(writer)
    check_equal(first_half + alice.read(reader, 4), b"1" * 8, "the handle reads version 1")


run_scenario(run_test, "--sites", "2", "--no-delay")
