#!/usr/bin/python3
"""saves1-8: a byte-range lock refuses the first write of a save in place. The second write, which a client sends in parallel, succeeds.

An update that skips a locked record sends the same requests. So the last version must stay, or its replacement must be reported.
--control saves by an overwrite.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_status, require, run_scenario


def run_test(server):
    writer, locker = server.connect(0), server.connect(0)
    writer.write_file("plan.dwg", b"A" * 8)
    lock_handle = locker.open("plan.dwg")
    locker.lock_range(lock_handle, 0, 4)
    handle = writer.open("plan.dwg", READ_WRITE, OVERWRITE_IF) if IS_CONTROL else writer.open("plan.dwg", READ_WRITE)
    statuses = [get_status(writer.write, handle, b"BBBB", offset) for offset in (0, 4)]
    require(statuses == ["STATUS_FILE_LOCK_CONFLICT", "STATUS_SUCCESS"], "the first of two writes is refused")
    get_status(writer.close, handle)
    locker.close(lock_handle)
    server.drain(0)
    content, report = locker.read_file("plan.dwg"), server.get_conflict_report()
    check(content == b"A" * 8 or "plan.dwg" in report, "the last version stays or is reported", (content, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
