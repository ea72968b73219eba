#!/usr/bin/python3
"""An editor keeps a file open. Another office saves it, and then a colleague in the editor's. The editor locks a range and updates it.

Its update builds on the version that it has read, so both need a name (B3, B7, C8, C28). --control takes no lock.
"""
from client_harness import *

FILE_BYTES, UPDATE_BYTES = 1 << 16, 1 << 14


def run(server):
    editor, colleague, remote = server.connect(0), server.connect(0), server.connect(1)
    path = "tower/plan.dwg"
    base, latest, update = make_content("base", FILE_BYTES), make_content("colleague", FILE_BYTES), make_content("editor", UPDATE_BYTES)
    editor.make_directory("tower")
    editor.write_file(path, base)
    server.wait_for_convergence("tower")
    handle = editor.open(path, READ_WRITE)
    editor.read(handle)
    for client, content in (remote, make_content("remote", FILE_BYTES)), (colleague, latest):
        client.read_file(path)
        client.write_file(path, content)
        server.wait_for_convergence("tower")
    if not IS_CONTROL:
        editor.lock_range(handle, 0, UPDATE_BYTES)
    editor.write(handle, update)
    editor.close(handle)
    contents = {name: colleague.read_file(f"tower/{name}") for name in server.wait_for_convergence("tower")}
    check(update + base[UPDATE_BYTES:] in contents.values(), "the editor's version has a name", list(contents))
    check(latest in contents.values(), "the colleague's version has a name", list(contents))


run_scenario(run, "--sites", "2")
