#!/usr/bin/python3
"""journal-19 (W6): a write through a durable handle fails, and the gateway is stopped and started before the program repeats it.

The handle must be reclaimed. --control only drops the connection.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, require, run_scenario


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("table.dat", bytes(1000))
    handle = client.open("table.dat", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.write(handle, b"record")
    require(get_status(client.write, handle, b"record", 1 << 43) != "STATUS_SUCCESS", "the write beyond the size limit fails")
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    status = get_status(client.open, "table.dat", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    check_equal(status, "STATUS_SUCCESS", "the handle is reclaimed")


run_scenario(run, "--sites", "1", "--no-delay")
