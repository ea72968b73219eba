#!/usr/bin/python3
"""journal-19 (W6): a program holds 300 byte-range locks through a durable handle. The gateway is stopped and started.

The handle must be reclaimed with its locks. --control only drops the connection.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, run_scenario


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("table.dat", bytes(1000))
    handle = client.open("table.dat", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    for offset in range(300):
        client.lock_range(handle, offset, 1)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    status = get_status(client.open, "table.dat", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    if check_equal(status, "STATUS_SUCCESS", "the handle is reclaimed"):
        check_equal(get_status(client.unlock_range, handle, 299, 1), "STATUS_SUCCESS", "it has its last lock")


run_scenario(run, "--sites", "1", "--no-delay")
