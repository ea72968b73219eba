#!/usr/bin/python3
"""saves9-10: a computer updates a page under a lock, and a second reads it under that lock. The gateway is killed, and only the second has a durable handle.
The update must stay in the file. --control only drops the connections.
"""
import os
import time

from client_harness import IS_CONTROL, READ_WRITE, check_equal, require, run_scenario

LOCK_OFFSET, PAGE_OFFSET = 1 << 30, 5000


def run_test(server):
    first, second, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    first.write_file("rooms.db", b"0" * 8192)
    first_handle = first.open("rooms.db", READ_WRITE)
    second_handle = second.open("rooms.db", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    first.lock_range(first_handle, LOCK_OFFSET, 1)
    first.read(first_handle)
    first.write(first_handle, b"AA", PAGE_OFFSET)
    first.unlock_range(first_handle, LOCK_OFFSET, 1)
    second.lock_range(second_handle, LOCK_OFFSET, 1)
    require(second.read(second_handle, PAGE_OFFSET, 2) == b"AA", "the second computer reads the update")
    if not IS_CONTROL:
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
    for client in first, second:
        client.disconnect()
    time.sleep(2)
    second.reconnect()
    second.close(second.open("rooms.db", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", second_handle)]))
    check_equal(second.read_file("rooms.db")[PAGE_OFFSET:PAGE_OFFSET + 2], b"AA", "the page after a new open")


run_scenario(run_test, "--sites", "1", "--no-delay")
