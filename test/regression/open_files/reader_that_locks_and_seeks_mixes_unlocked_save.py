#!/usr/bin/python3
"""saves9-4 (B7): a reader locks and reads the second half of a file, then the first. In between, an editor reads the file and saves it in place without a lock.

The reader must get one version. With --control the editor does not read first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

SHARED_LOCK = 0x11


def run_test(server):
    editor, viewer = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", b"0" * 12)
    reader = viewer.open("plan.dwg")

    def read_half(offset):
        viewer.lock_range(reader, offset, 6, SHARED_LOCK)
        content = viewer.read(reader, offset, 6)
        viewer.unlock_range(reader, offset, 6)
        return content

    second_half = read_half(6)
    writer = editor.open("plan.dwg", READ_WRITE)
    if not IS_CONTROL:
        editor.read(writer)
    editor.write(writer, b"A" * 12)
    editor.close(writer)
    check_equal(read_half(0) + second_half, b"0" * 12, "one handle reads one version")


run_scenario(run_test, "--sites", "1", "--no-delay")
