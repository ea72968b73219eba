#!/usr/bin/python3
"""resume-1: a client disconnects while it overwrites a log, and later appends rows through new handles. Only the first append may fail.

--control closes the overwrite before the disconnect.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_status, require, run_scenario, wait_until


def run_test(server):
    client = server.connect(0)
    client.write_file("build.log", b"first run\n")
    overwrite = client.open("build.log", READ_WRITE, OVERWRITE_IF)
    client.write(overwrite, b"second run\n")
    if IS_CONTROL:
        client.close(overwrite)
    client.disconnect()
    require(IS_CONTROL or wait_until(lambda: "cut off" in server.get_conflict_report()), "the overwrite is reported as cut off")
    client.reconnect()

    def append_row(handle):
        client.write(handle, b"row\n", client.query_metadata(handle).size)

    statuses = [get_status(client.with_handle, "build.log", append_row, access=READ_WRITE) for _ in range(4)]
    check_equal(statuses[1:], ["STATUS_SUCCESS"] * 3, "the appends after the first")


run_scenario(run_test, "--sites", "1", "--no-delay")
