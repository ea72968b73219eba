#!/usr/bin/python3
"""review-2: Alice appends a row with no flush. Bob empties the log and closes it. Alice then writes her next row at her old end.

The log must lack the first row, as on a file server. With --control Alice flushes that row.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("jobs.log", b"0000")
    handle = alice.open("jobs.log", READ_WRITE)
    alice.write(handle, b"A", 4)
    if IS_CONTROL:
        alice.flush(handle)
    bob.read_file("jobs.log")
    bob.with_handle("jobs.log", lambda emptied: bob.set_size(emptied, 0), access=READ_WRITE)
    alice.write(handle, b"B", 5)
    alice.close(handle)
    check_equal(bob.read_file("jobs.log"), bytes(5) + b"B", "the log has only the later row")


run_scenario(run, "--sites", "1", "--no-delay")
