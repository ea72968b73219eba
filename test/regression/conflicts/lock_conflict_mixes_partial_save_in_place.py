#!/usr/bin/python3
"""saves1-8 (B7): a byte-range lock refuses the first write of a save in place that changes half of the file. The program goes on.

The name must have a whole version. --control changes the whole file.
"""
from client_harness import IS_CONTROL, OPEN, READ_WRITE, check, get_status, require, run_scenario

OLD_CONTENT, CHANGED_BYTES = b"A" * 8, b"B" * (8 if IS_CONTROL else 4)


def run_test(server):
    writer, locker = server.connect(0), server.connect(0)
    writer.write_file("plan.dwg", OLD_CONTENT)
    lock_handle = locker.open("plan.dwg")
    locker.lock_range(lock_handle, 0, 2)
    handle = writer.open("plan.dwg", READ_WRITE, OPEN)
    statuses = [get_status(writer.write, handle, content, offset) for content, offset in ((CHANGED_BYTES[:2], 0), (CHANGED_BYTES[2:], 2))]
    require(statuses == ["STATUS_FILE_LOCK_CONFLICT", "STATUS_SUCCESS"], "the first of two writes is refused")
    print("close:", get_status(writer.close, handle))
    locker.close(lock_handle)
    content = locker.read_file("plan.dwg")
    check(content == OLD_CONTENT, "the last whole version stays", content)


run_scenario(run_test, "--sites", "1", "--no-delay")
