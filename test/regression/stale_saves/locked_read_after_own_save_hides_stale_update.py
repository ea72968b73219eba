#!/usr/bin/python3
"""An editor saves a file and keeps it open. Another office saves it, and then a colleague in the editor's.
The editor locks the header, reads it and updates a range.

Its update builds on the version that it has saved, so both need a name (B3, B7, C8, C28). --control does not read the header.
"""
from client_harness import *

FILE_BYTES, UPDATE_BYTES, HEADER_BYTES = 1 << 16, 1 << 14, 512


def run(server):
    editor, colleague, remote = server.connect(0), server.connect(0), server.connect(1)
    path = "tower/plan.dwg"
    base, latest, update = make_content("base", FILE_BYTES), make_content("colleague", FILE_BYTES), make_content("editor", UPDATE_BYTES)
    editor.make_directory("tower")
    handle = editor.open(path, READ_WRITE, OVERWRITE_IF)
    editor.write(handle, base)
    editor.flush(handle)
    if not wait_until(lambda: remote.read_file(path) == base):
        raise RuntimeError("the flush did not reach site02")
    for client, content in (remote, make_content("remote", FILE_BYTES)), (colleague, latest):
        client.read_file(path)
        client.write_file(path, content)
        server.wait_for_convergence("tower")
    editor.lock_range(handle, 0, HEADER_BYTES)
    if not IS_CONTROL:
        editor.read(handle, 0, HEADER_BYTES)
    editor.write(handle, update, FILE_BYTES - UPDATE_BYTES)
    editor.close(handle)
    contents = {name: colleague.read_file(f"tower/{name}") for name in server.wait_for_convergence("tower")}
    check(base[:-UPDATE_BYTES] + update in contents.values(), "the editor's version has a name", list(contents))
    check(latest in contents.values(), "the colleague's version has a name", list(contents))


run_scenario(run, "--sites", "2")
