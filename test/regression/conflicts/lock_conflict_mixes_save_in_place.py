#!/usr/bin/python3
"""saves1-8 (B7): a byte-range lock refuses the first write of a save in place, and the program goes on with the second.

The name must have a whole version. --control saves by an overwrite.
"""
from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ_WRITE, check_equal, get_status, require, run_scenario


def run(server):
    writer, locker = server.connect(0), server.connect(0)
    writer.write_file("plan.dwg", b"A" * 8)
    lock_handle = locker.open("plan.dwg")
    locker.lock_range(lock_handle, 0, 2)
    handle = writer.open("plan.dwg", READ_WRITE, OVERWRITE_IF if IS_CONTROL else OPEN)
    statuses = [get_status(writer.write, handle, content, offset) for content, offset in ((b"BB", 0), (b"B" * 6, 2))]
    require(statuses == ["STATUS_FILE_LOCK_CONFLICT", "STATUS_SUCCESS"], "the first of two writes is refused")
    get_status(writer.close, handle)
    locker.close(lock_handle)
    check_equal(locker.read_file("plan.dwg"), b"A" * 8, "the last version stays")


run_scenario(run, "--sites", "1", "--no-delay")
