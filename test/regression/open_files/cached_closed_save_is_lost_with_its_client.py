#!/usr/bin/python3
"""journal-18 (B1): a program opens a file, writes and closes it. Its client sends neither request while its lease lets it cache writes and
handles, as Windows may. The computer then crashes.

The closed save must survive. With --control the program overwrites the file, which gets no handle caching.
"""
import os

from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ_WRITE, check_equal, run_scenario


def run(server):
    client, lease_key, all_caching = server.connect(0), os.urandom(16), 7
    client.write_file("plan.dwg", b"old")
    handle = client.open("plan.dwg", READ_WRITE, OVERWRITE_IF if IS_CONTROL else OPEN, 0x40, lease_key=lease_key)
    if client.leases[lease_key] != all_caching:
        client.write(handle, b"new")
        client.close(handle)
    client.disconnect()
    check_equal(server.connect(0).read_file("plan.dwg"), b"new", "the file has the closed save")


run_scenario(run, "--sites", "1", "--no-delay")
