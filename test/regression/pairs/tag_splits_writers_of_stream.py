#!/usr/bin/python3
"""Two users of one office update different bytes of a named stream in place. Between their opens, another office writes another stream.

Write handles share one working copy, so both updates must be in the stream (C8, B13). --control omits the other office's write.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, require, run_scenario, wait_until


def run(server):
    alice, bob, remote = server.connect(0), server.connect(0), server.connect(1)
    alice.write_file("plan.dwg", b"data")
    alice.write_file("plan.dwg:index", b"........")
    server.drain(0)
    require(wait_until(lambda: remote.read_file("plan.dwg:index")), "the stream reaches the second site")
    handle = alice.open("plan.dwg:index", READ_WRITE)
    if not IS_CONTROL:
        remote.write_file("plan.dwg:tag", b"red")
        require(wait_until(lambda: bob.read_file("plan.dwg:tag")), "the tag arrives")
    bob.with_handle("plan.dwg:index", lambda second: bob.write(second, b"BBBB", 4), access=READ_WRITE)
    alice.write(handle, b"AAAA")
    alice.close(handle)
    streams = {name: remote.read_file(f"{name}:index") for name in server.wait_for_convergence()}
    check_equal(streams, {"plan.dwg": b"AAAABBBB"}, "the stream has both updates")


run_scenario(run, "--sites", "2", "--no-delay")
