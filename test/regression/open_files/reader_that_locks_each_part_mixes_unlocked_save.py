#!/usr/bin/python3
"""saves9-4 (B7): a reader locks each half of a file before it reads it. In between, an editor reads the file and saves it in place without a lock.

The reader must get one version. With --control the editor does not read first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario


def run(server):
    editor, viewer, shared_lock = server.connect(0), server.connect(0), 0x11
    editor.write_file("plan.dwg", b"0" * 12)
    reader = viewer.open("plan.dwg")

    def read_part(offset):
        viewer.lock_range(reader, offset, 6, shared_lock)
        part = viewer.read(reader, offset, 6)
        viewer.unlock_range(reader, offset, 6)
        return part

    content = read_part(0)
    writer = editor.open("plan.dwg", READ_WRITE)
    if not IS_CONTROL:
        editor.read(writer)
    editor.write(writer, b"A" * 12)
    editor.close(writer)
    check_equal(content + read_part(6), b"0" * 12, "one handle reads one version")


run_scenario(run, "--sites", "1", "--no-delay")
