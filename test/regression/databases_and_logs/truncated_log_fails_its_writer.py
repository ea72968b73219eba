#!/usr/bin/python3
"""A program creates a log, keeps it open and appends to it. Another computer of the office empties the log, as log rotation does.

The program's later appends must succeed and be saved (S3; clients2-15 promises it for appends). --control begins with an existing log.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check, check_equal, get_status, run_scenario


def run(server):
    writer, rotator = server.connect(0), server.connect(0)
    if IS_CONTROL:
        writer.write_file("render.log", b"zero\n")
    handle = writer.open("render.log", READ_WRITE, OPEN_IF)
    writer.write(handle, b"one\n", writer.query_metadata(handle).size)
    rotator.write_file("render.log", b"")
    check_equal(get_status(writer.write, handle, b"two\n", writer.query_metadata(handle).size), "STATUS_SUCCESS", "append after the truncation")
    check_equal(get_status(writer.close, handle), "STATUS_SUCCESS", "CLOSE of the log")
    tree = server.wait_for_convergence()
    check(tree == {"render.log": b"two\n"}, "the log has the later row", tree)


run_scenario(run, "--sites", "2")
