#!/usr/bin/python3
"""saves9-7 (B3): a stale partial save overwrites another office's edit that its device has never read, and then reads the file back.

That read returns the device's own bytes. A conflict copy is expected. --control omits the read.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

ORIGINAL, EDIT = make_content("original", 40000), b"edit of the colleague" * 4


def run_test(server):
    editor, colleague = server.connect_all()
    server.connect(0).write_file("plan.dat", ORIGINAL)
    editor.read_file("plan.dat")
    server.wait_for_convergence()
    handle = colleague.open("plan.dat", READ_WRITE)
    colleague.read(handle)
    colleague.write(handle, EDIT, 30000)
    colleague.close(handle)
    server.wait_for_convergence()
    handle = editor.open("plan.dat", READ_WRITE)
    editor.write(handle, ORIGINAL[29000:] + b"row of the editor", 29000)
    if not IS_CONTROL:
        editor.read(handle)
    editor.close(handle)
    tree = server.wait_for_convergence()
    check(any(EDIT in content for content in tree.values()), "a file has the colleague's edit", (list(tree), server.get_conflict_report()))


run_scenario(run_test, "--sites", "2", "--no-delay")
