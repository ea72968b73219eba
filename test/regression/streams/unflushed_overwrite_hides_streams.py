#!/usr/bin/python3
"""During an unflushed overwrite, a colleague reads the last version's data, and opens its named stream with OPEN_IF, as macOS does for
a resource fork. The stream must be that version's (B7), and must be intact after the overwrite is cut off (C5).

--control cuts the overwrite off first.
"""
import time

from client_harness import IS_CONTROL, OPEN_IF, OVERWRITE_IF, READ_WRITE, check_equal, require, run_scenario


def run_test(server):
    editor, colleague = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", b"version 1")
    editor.write_file("plan.dwg:AFP_Resource", b"resources")
    editor.write(editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF), b"half")
    if IS_CONTROL:
        editor.disconnect()
        time.sleep(2)
    require(colleague.read_file("plan.dwg") == b"version 1", "the colleague reads the last version")
    check_equal(colleague.with_handle("plan.dwg:AFP_Resource", colleague.read, disposition=OPEN_IF), b"resources", "the stream of that version")
    editor.disconnect()
    time.sleep(2)
    require(server.wait_for_convergence() == {"plan.dwg": b"version 1"}, "the file keeps its last version")
    check_equal(server.connect(1).read_file("plan.dwg:AFP_Resource"), b"resources", "the stream at the other site")


run_scenario(run_test, "--sites", "2", "--no-delay")
