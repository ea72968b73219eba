#!/usr/bin/python3
"""Alice is disconnected halfway through a save in place. Bob, who has the file open for writing, has read that half and written one byte.

Her unflushed half must not become part of a version (B7, C5). --control leaves his read out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, require, run_scenario, wait_until


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("plan.dwg", b"0" * 12)
    first, second = alice.open("plan.dwg", READ_WRITE), bob.open("plan.dwg", READ_WRITE)
    alice.write(first, b"A" * 6)
    alice.lock_range(first, 100, 1)
    if not IS_CONTROL:
        bob.read(second, 0, 12)
    bob.write(second, b"B", 11)
    alice.disconnect()
    require(wait_until(lambda: get_status(bob.lock_range, second, 100, 1) == "STATUS_SUCCESS"), "the gateway has ended Alice's handle")
    get_status(bob.close, second)
    check_equal(bob.read_file("plan.dwg")[:6], b"0" * 6, "the file lacks the aborted half")


run_scenario(run, "--sites", "1", "--no-delay")
