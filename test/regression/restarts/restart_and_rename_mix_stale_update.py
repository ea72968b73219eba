#!/usr/bin/python3
"""restart2-5: a computer loads a file, a colleague saves a shorter one, and the first opens it for writing. The gateway restarts, the colleague renames
the file, and the first updates one record through its reclaimed handle.

The update must apply to the version that its computer has loaded, as it does without the restart (W6). --control only drops the connections.
--no-rename leaves the rename out. The loaded version is replaced during an outage, so it is never stored.
"""
import os
import sys

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

PATH, NEW_PATH, LOADED, SAVED, RECORD = "a.dat", "c.dat", b"0" * 10 + b"1" * 10 + b"2" * 10 + b"3" * 10, b"C" * 20, b"H" * 10


def run(server):
    editor, colleague, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    server.apply_fault("partition", "site01")
    colleague.write_file(PATH, LOADED)
    for client in editor, colleague:
        client.read_file(PATH)
    colleague.write_file(PATH, SAVED)
    handle = editor.open(PATH, READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    server.apply_fault("heal", "site01")
    server.drain(0)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    for client in editor, colleague:
        client.disconnect()
        client.reconnect()
    editor.open(PATH, READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    if "--no-rename" not in sys.argv:
        colleague.rename(PATH, NEW_PATH)
    editor.write(handle, RECORD, 30)
    editor.close(handle)
    check_equal(sorted(server.wait_for_convergence().values()), [LOADED[:30] + RECORD, SAVED], "both saves are whole")


run_scenario(run, "--sites", "2")
