#!/usr/bin/python3
"""Alice opens a new file for reading while Bob still has it open. After his flush has become a version, he saves a longer one from offset 0.

Her handle must read one version (B7, C8). --control saves one of equal size.
"""
from client_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, require, run_scenario, wait_until


def run(server):
    alice, bob, remote = server.connect(0), server.connect(0), server.connect(1)
    writer = bob.open("plan.dwg", READ_WRITE, CREATE)
    bob.write(writer, b"1" * 8)
    reader = alice.open("plan.dwg")
    bob.flush(writer)
    require(wait_until(lambda: remote.read_file("plan.dwg") == b"1" * 8), "version 1 reaches the second site")
    first_half = alice.read(reader, 0, 4)
    bob.write(writer, b"2" * (8 if IS_CONTROL else 10))
    bob.close(writer)
    check_equal(first_half + alice.read(reader, 4), b"1" * 8, "the handle reads version 1")


run_scenario(run, "--sites", "2", "--no-delay")
