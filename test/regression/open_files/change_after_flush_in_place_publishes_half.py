#!/usr/bin/python3
"""suspect-7 (B7): a save in place is flushed once. Before its next write, its computer closes another file that it has written in that directory.
Another office must read the old or the new version. With --control that file is in another directory.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, make_content, require, run_scenario

PATH, PART_BYTES = "project/plan.dwg", 16384


def run_test(server):
    editor, reader = server.connect(0), server.connect(1)
    old, new = make_content("old", 3 * PART_BYTES), make_content("new", 3 * PART_BYTES)
    editor.make_directory("project")
    for _ in range(5):
        editor.write_file(PATH, old)
        server.wait_for_convergence()
        notes = editor.open("notes.txt" if IS_CONTROL else "project/notes.txt", READ_WRITE, OVERWRITE_IF, 0x40)
        editor.write(notes, make_content("notes"))
        handle = editor.open(PATH, READ_WRITE)
        editor.write(handle, new[:PART_BYTES])
        start_time = time.monotonic()
        editor.flush(handle)
        editor.close(notes)
        editor.write(handle, new[PART_BYTES:2 * PART_BYTES], PART_BYTES)
        if time.monotonic() - start_time < 1:  # A longer pause ends a save.
            break
        editor.close(handle)
    else:
        require(False, "the second write follows the flush within 1 s")
    time.sleep(8)
    check(reader.read_file(PATH) == old, "the other office reads the previous version")


run_scenario(run_test, "--sites", "2", "--no-delay")
