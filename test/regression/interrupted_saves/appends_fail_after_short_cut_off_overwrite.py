#!/usr/bin/python3
"""resume-1: a client disconnects while it overwrites a log, before it has reached the previous size, and later appends rows through new handles.
Only the first append may fail. With --control the overwrite has passed the previous size.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_status, require, run_scenario, wait_until


def run_test(server):
    client = server.connect(0)
    client.write_file("build.log", b"first run\n")
    client.write(client.open("build.log", READ_WRITE, OVERWRITE_IF), b"second, longer run\n" if IS_CONTROL else b"second\n")
    client.disconnect()
    require(wait_until(lambda: "cut off" in server.get_conflict_report()), "the overwrite is reported as cut off")
    client.reconnect()

    def append_row(handle):
        client.write(handle, b"row\n", client.query_metadata(handle).size)

    statuses = [get_status(client.with_handle, "build.log", append_row, access=READ_WRITE) for _ in range(4)]
    check_equal(statuses[1:], ["STATUS_SUCCESS"] * 3, "the appends after the first")


run_scenario(run_test, "--sites", "1", "--no-delay")
