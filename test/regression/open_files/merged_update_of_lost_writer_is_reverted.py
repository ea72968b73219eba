#!/usr/bin/python3
"""saves9-10: a computer updates a page under a lock, a second reads it under that lock, and the first loses its connection.

docs/smb.md says that the update then stays in the file. --control lets the second computer write another byte before it closes.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check_equal, require, run_scenario

LOCK_OFFSET, PAGE_OFFSET = 1 << 30, 5000


def run_test(server):
    first, second = server.connect(0), server.connect(0)
    first.write_file("rooms.db", b"0" * 8192)
    first_handle, second_handle = first.open("rooms.db", READ_WRITE), second.open("rooms.db", READ_WRITE)
    first.lock_range(first_handle, LOCK_OFFSET, 1)
    first.read(first_handle)
    first.write(first_handle, b"AA", PAGE_OFFSET)
    first.unlock_range(first_handle, LOCK_OFFSET, 1)
    second.lock_range(second_handle, LOCK_OFFSET, 1)
    require(second.read(second_handle, PAGE_OFFSET, 2) == b"AA", "the second computer reads the update")
    first.disconnect()
    time.sleep(2)
    if IS_CONTROL:
        second.write(second_handle, b"B", 10)
    second.flush(second_handle)
    second.close(second_handle)
    check_equal(second.read_file("rooms.db")[PAGE_OFFSET:PAGE_OFFSET + 2], b"AA", "the page after a new open")


run_scenario(run_test, "--sites", "1", "--no-delay")
