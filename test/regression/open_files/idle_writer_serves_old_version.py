#!/usr/bin/python3
"""One program of a Windows computer has a file open for writing, and never writes. Another office saves the file, which breaks the lease.

A second program then opens it for reading and writing, as Word and AutoCAD do. It must get the new version within 30 s (B5), and
must not go back after a read-only open has got it (B6). --control closes the first handle.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check, get_label, make_content, require, run_scenario, wait_until


def run(server):
    (alice, bob), lease_key = server.connect_all(), os.urandom(16)

    def read_label(**open_arguments):
        return get_label(alice.with_handle("plan.dwg", alice.read, lease_key=lease_key, **open_arguments))

    alice.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: bob.read_file("plan.dwg")), "version 1 reaches the second site")
    idle_handle = alice.open("plan.dwg", READ_WRITE, lease_key=lease_key)
    bob.write_file("plan.dwg", make_content("version 2"))
    require(wait_until(lambda: alice.leases[lease_key] == 0 and read_label() == "version 2"), "a read-only open gets version 2")
    if IS_CONTROL:
        alice.close(idle_handle)
    check(wait_until(lambda: read_label(access=READ_WRITE) == "version 2", 31, 1), "an open for writing gets version 2", read_label(access=READ_WRITE))


run_scenario(run, "--sites", "2", "--no-delay")
