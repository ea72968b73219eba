#!/usr/bin/python3
"""clients6-4 (B1): Linux 6.18 opens a file with O_TRUNC, for which it sends no FLUSH and SET_INFO, and its program calls fsync before any write.
The connection then ends. The file must be empty. The script sends that kernel's requests. --control sends those of Linux 6.1.
"""
import os

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_ATTRIBUTES, check, run_scenario, wait_until

GENERIC_WRITE = 0x40000000


def run_test(server):
    client = server.connect(0)
    client.write_file("queue.txt", b"old")
    handle = client.open("queue.txt", GENERIC_WRITE | READ_ATTRIBUTES, OVERWRITE_IF, 0x40, lease_key=os.urandom(16), contexts=[(b"QFid", b"")])
    if IS_CONTROL:
        client.flush(handle)
        client.set_size(handle, 0)
    client.flush(handle)
    client.disconnect()
    reader = server.connect(0)
    check(wait_until(lambda: reader.read_file("queue.txt") == b"", 10), "the flushed emptying is saved")


run_scenario(run_test, "--sites", "1", "--no-delay")
