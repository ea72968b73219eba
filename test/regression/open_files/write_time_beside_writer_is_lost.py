#!/usr/bin/python3
"""A user sets a file's write time and closes the handle while a colleague has an unflushed write. The time must be visible at once,
and stay when the colleague disconnects (C1, B8).

--control leaves the colleague's write out.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, WRITE_ATTRIBUTES, check_equal, run_scenario, to_filetime

WRITE_TIME = to_filetime(10**9)


def run_test(server):
    user, colleague = server.connect(0), server.connect(0)
    user.write_file("plan.dwg", b"version 1")
    handle = colleague.open("plan.dwg", READ_WRITE)
    if not IS_CONTROL:
        colleague.write(handle, b"half")
    user.with_handle("plan.dwg", lambda own_handle: user.set_basic_info(own_handle, write_time=WRITE_TIME), access=WRITE_ATTRIBUTES)
    check_equal(user.get_metadata("plan.dwg").write_time, WRITE_TIME, "the write time after the close")
    colleague.disconnect()
    time.sleep(2)
    check_equal(user.get_metadata("plan.dwg").write_time, WRITE_TIME, "the write time after the disconnect")


run_scenario(run_test, "--sites", "1", "--no-delay")
