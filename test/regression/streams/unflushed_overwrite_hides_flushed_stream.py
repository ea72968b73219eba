#!/usr/bin/python3
"""clients6-8: a named stream is flushed, and an overwrite of its file begins before that flush is a version. A colleague
still reads the old data, and must find the flushed stream with it (B7, B8).

--control closes the stream before the overwrite.
"""
from client_harness import CREATE, IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_status, require, run_scenario


def run_test(server):
    editor, colleague = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", b"version 1")
    stream = editor.open("plan.dwg:notes", READ_WRITE, CREATE)
    editor.lock_range(stream, 1 << 30, 1)  # The lock defers the version of the flush.
    editor.write(stream, b"notes")
    editor.flush(stream)
    if IS_CONTROL:
        editor.close(stream)
    editor.write(editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF), b"half")
    require(colleague.read_file("plan.dwg") == b"version 1", "the colleague reads the last version")
    check_equal(get_status(colleague.read_file, "plan.dwg:notes"), "STATUS_SUCCESS", "the read of the flushed stream")


run_scenario(run_test, "--sites", "1", "--no-delay")
