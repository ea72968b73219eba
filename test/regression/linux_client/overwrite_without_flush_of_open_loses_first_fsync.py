#!/usr/bin/python3
"""clients6-4 (B1): a client that is taken for Linux overwrites a file beside its own writable handle, writes, and flushes. Unlike any kernel
that was traced, it sends no FLUSH and SET_INFO for its open. Its connection then ends.

The flushed content must be saved. --control sends those two requests.
"""
import os

from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ_ATTRIBUTES, check, run_scenario, wait_until


def run(server):
    client, lease_key, generic_write = server.connect(0), os.urandom(16), 0x40000000

    def open_as_kernel(disposition):
        return client.open("plan.dwg", generic_write | READ_ATTRIBUTES, disposition, 0x40, lease_key=lease_key, contexts=[(b"QFid", b"")])

    client.write_file("plan.dwg", b"old")
    open_as_kernel(OPEN)
    handle = open_as_kernel(OVERWRITE_IF)
    if IS_CONTROL:
        client.flush(handle)
        client.set_size(handle, 0)
    client.write(handle, b"new")
    client.flush(handle)
    client.disconnect()
    reader = server.connect(0)
    check(wait_until(lambda: reader.read_file("plan.dwg") == b"new", 5), "the flushed content is saved")


run_scenario(run, "--sites", "1", "--no-delay")
