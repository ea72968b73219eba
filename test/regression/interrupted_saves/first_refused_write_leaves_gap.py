#!/usr/bin/python3
"""A byte-range lock refuses the first write of an overwrite. The second write, which a client sends in parallel, succeeds.

CLOSE must fail and the last version must stay. --control locks the range of the second write.
"""
from client_harness import *


def run(server):
    writer, locker = server.connect(0), server.connect(0)
    writer.write_file("plan.dwg", b"A" * 8)
    lock_handle = locker.open("plan.dwg")
    locker.lock_range(lock_handle, 4 if IS_CONTROL else 0, 4)
    handle = writer.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    statuses = {get_status(writer.write, handle, b"BBBB", offset) for offset in (0, 4)}
    require(statuses == {"STATUS_SUCCESS", "STATUS_FILE_LOCK_CONFLICT"}, "one of two writes is refused")
    check(get_status(writer.close, handle) != "STATUS_SUCCESS", "CLOSE fails after a refused write")
    locker.close(lock_handle)
    check_equal(locker.read_file("plan.dwg"), b"A" * 8, "the last version stays")


run_scenario(run, "--sites", "1")
