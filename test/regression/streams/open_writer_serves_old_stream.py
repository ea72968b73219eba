#!/usr/bin/python3
"""Alice has a file's data open for writing. Another office saves a named stream, and Bob, in her office, reads the new content.

After she writes to the data, Bob's write handles must not get the old stream, nor his readers after her flush (B5, B6).
Nor may his update in place undo the other office's. --control opens her handle after the stream has arrived.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, require, run_scenario, wait_until

STREAM = "plan.dwg:notes"


def run(server):
    alice, bob, remote = server.connect(0), server.connect(0), server.connect(1)
    alice.write_file("plan.dwg", b"data")
    alice.write_file(STREAM, b"old;")
    server.drain(0)
    require(wait_until(lambda: remote.read_file(STREAM)), "the stream reaches the second site")
    handle = None if IS_CONTROL else alice.open("plan.dwg", READ_WRITE, sharing=1)
    remote.write_file(STREAM, b"new;")
    require(wait_until(lambda: bob.read_file(STREAM) == b"new;"), "the new stream arrives")
    handle = handle or alice.open("plan.dwg", READ_WRITE, sharing=1)
    alice.lock_range(handle, 0, 4)  # It delays the version that the flush makes.
    alice.write(handle, b"DATA")
    alice.flush(handle)
    check_equal(bob.read_file(STREAM), b"new;", "a reader gets the stream that it has seen before")
    alice.unlock_range(handle, 0, 4)
    alice.write(handle, b"MORE", 4)
    bob.with_handle(STREAM, lambda stream: bob.write(stream, b"bob;", 4), access=READ_WRITE)
    alice.close(handle)
    streams = {name: remote.read_file(f"{name}:notes") for name in server.wait_for_convergence()}
    check_equal(streams, {"plan.dwg": b"new;bob;"}, "an append continues the new stream")


run_scenario(run, "--sites", "2", "--no-delay")
