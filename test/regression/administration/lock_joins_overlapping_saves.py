#!/usr/bin/python3
"""A save flushes its first half, a colleague in the office overwrites the file, and the save locks and writes its second half.

Both saves must have a name, and the file must be one of them (B7, B13). --control takes no lock.
"""
from client_harness import *

HALF_BYTES = 1 << 15


def run(server):
    editor, colleague = server.connect(0), server.connect(0)
    path, edited, overwritten = "tower/plan.dwg", make_content("editor", 2 * HALF_BYTES), make_content("colleague", 2 * HALF_BYTES)
    editor.make_directory("tower")
    editor.write_file(path, make_content("base", 2 * HALF_BYTES))
    colleague.read_file(path)
    handle = editor.open(path, READ_WRITE, OVERWRITE_IF)
    editor.write(handle, edited[:HALF_BYTES])
    editor.flush(handle)
    colleague.write_file(path, overwritten)
    if not IS_CONTROL:
        editor.lock_range(handle, HALF_BYTES, HALF_BYTES)
    editor.write(handle, edited[HALF_BYTES:], HALF_BYTES)
    editor.close(handle)
    contents = {name: colleague.read_file(f"tower/{name}") for name in server.wait_for_convergence("tower")}
    check(contents["plan.dwg"] in (edited, overwritten), "the file is one whole save")
    check(edited in contents.values() and overwritten in contents.values(), "both saves have a name", list(contents))


run_scenario(run, "--sites", "1")
