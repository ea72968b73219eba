#!/usr/bin/python3
"""journal-19 (W6): a program has a durable handle of a directory's named stream. The gateway is stopped and started.

The handle must be reclaimed. --control only drops the connection.
"""
import os

from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, get_status, run_scenario

PATH = "project:notes"


def run_test(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.make_directory("project")
    handle = client.open(PATH, READ_WRITE, OPEN_IF, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.write(handle, b"note")
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    status = get_status(client.open, PATH, READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    check_equal(status, "STATUS_SUCCESS", "the handle is reclaimed")


run_scenario(run_test, "--sites", "1", "--no-delay")
