#!/usr/bin/python3
"""An editor that keeps its handle saves a change, which reaches the other office. That office edits the changed file.
The editor then undoes its change and saves again. Both offices changed version 2, so both contents must survive.

--control lets the last save differ from version 1 in one byte.
"""
from client_harness import *

ORIGINAL, CHANGED, REMOTE = b"height=3.0\nwidth=5.0\n", b"height=9.9\nwidth=5.0\n", b"height=9.9\nwidth=6.0\n"
UNDONE = ORIGINAL.replace(b"3.0", b"3.1") if IS_CONTROL else ORIGINAL


def run(server):
    editor, remote = server.connect(0), server.connect(1)
    for name, change_remotely in (("edited.txt", lambda: remote.write_file("edited.txt", REMOTE)), ("renamed.txt", lambda: remote.rename("renamed.txt", "renamed-2.txt"))):
        editor.write_file(name, ORIGINAL)
        handle = editor.open(name, READ_WRITE)
        editor.read(handle)
        editor.write(handle, CHANGED)
        editor.flush(handle)
        require(wait_until(lambda: remote.read_file(name) == CHANGED), "version 2 reaches site02")
        change_remotely()
        server.wait_for_convergence()
        editor.write(handle, UNDONE)
        editor.flush(handle)
        editor.close(handle)
        files = {path: content for path, content in server.wait_for_convergence().items() if path.startswith(name[:-4])}
        check(UNDONE in files.values(), f"the acknowledged save of {name} exists under some name", files)


run_scenario(run, "--sites", "2")
