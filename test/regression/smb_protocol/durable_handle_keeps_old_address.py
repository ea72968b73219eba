#!/usr/bin/python3
"""An editor holds a durable handle, changes its address and reconnects the handle. A colleague saves, and a scanner on the device reads that.

The device still holds the older handle, so the read is no load, and the editor's save must make a copy (B13, C31, C33).
--control reconnects from the same address.
"""
import os

from client_harness import (
    IS_CONTROL,
    check,
    get_label,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(server):
    editor, author = server.connect_all()
    lease_key = os.urandom(16)
    author.write_file("plan.dwg", make_content("base"))
    require(wait_until(lambda: editor.exists("plan.dwg")), "the file reaches site01")
    handle = editor.open("plan.dwg", lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    editor.read(handle)
    editor.disconnect()
    if not IS_CONTROL:
        editor.source_address = "127.0.9.9"
    editor.reconnect()
    handle = editor.open("plan.dwg", lease_key=lease_key, contexts=[(b"DHnC", handle)])
    author.write_file("plan.dwg", make_content("author"))
    require(wait_until(lambda: editor.leases[lease_key] == 0), "the author's save breaks the lease")
    require(get_label(editor.with_handle("plan.dwg", editor.read, lease_key=lease_key)) == "author", "the scanner reads the author's save")
    editor.write_file("plan.tmp", make_content("editor"))
    editor.close(handle)
    editor.rename("plan.tmp", "plan.dwg", replace=True)
    labels = get_labels(server.wait_for_convergence())
    check({"author", "editor"} <= set(labels.values()), "both edits have a name", labels)


run_scenario(run, "--sites", "2")
