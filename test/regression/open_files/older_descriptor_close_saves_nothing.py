#!/usr/bin/python3
"""A client cache writes through the newer of two handles, and at once closes the older. That CLOSE must save the write (B1, C1).

--control closes the newer handle.
"""
import os

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, run_scenario


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("log.txt", b"old")
    older = client.open("log.txt", READ_WRITE, lease_key=lease_key)
    newer = client.open("log.txt", READ_WRITE, OVERWRITE_IF, lease_key=lease_key)
    client.write(newer, b"new")
    client.close(newer if IS_CONTROL else older)
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    check_equal(server.connect(0).read_file("log.txt"), b"new", "the closed write survives a kill")


run_scenario(run, "--sites", "2")
