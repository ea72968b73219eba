#!/usr/bin/python3
"""A logger keeps a log open and appends a row without a FLUSH. Another device of the office rotates the log as
`copytruncate` does: it copies it through a read-only handle, and empties it. Then the logger closes the log without an error.

The row precedes the copy, so it must be in some file, or be reported (B13, C1). Samba passes. --control flushes the row.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_status, run_scenario

PATH, FIRST_ROW, SECOND_ROW = "app.log", b"first row\n", b"second row\n"


def run(server):
    logger, rotator = server.connect(0), server.connect(0)
    logger.write_file(PATH, FIRST_ROW)
    handle = logger.open(PATH, READ_WRITE)
    logger.write(handle, SECOND_ROW, len(FIRST_ROW))
    if IS_CONTROL:
        logger.flush(handle)
    rotator.write_file(PATH + ".1", rotator.read_file(PATH))
    rotator.with_handle(PATH, lambda rotated: rotator.set_size(rotated, 0), access=READ_WRITE)
    if get_status(logger.close, handle) != "STATUS_SUCCESS":
        return  # The row was not acknowledged.
    server.drain(0)
    tree, report = rotator.read_tree(), server.get_conflict_report()
    check(any(SECOND_ROW in content for content in tree.values()) or PATH in report, "the row is in a file or reported", (tree, report))


run_scenario(run, "--sites", "1", "--no-delay")
