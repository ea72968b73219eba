#!/usr/bin/python3
"""A colleague's viewer has a document open for reading, with all sharing, while a Linux user runs `sed -i` on it. The rename is
refused, so the kernel unlinks the target and retries. The save may fail, but the document must still exist (S27). Samba passes.

--control closes the viewer's handle first.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest


def run_test(server):
    colleague = server.connect(0)
    colleague.write_file("notes.txt", b"version 1\n")
    handle = colleague.open("notes.txt")
    if IS_CONTROL:
        colleague.close(handle)
    run_guest(server, "/usr/bin/sed -i s/1/2/ /first/notes.txt", extra_programs=["sed"])
    if not IS_CONTROL:
        colleague.close(handle)
    tree = server.wait_for_convergence()
    check(tree.get("notes.txt") in (b"version 1\n", b"version 2\n"), "the document has one of its versions", tree)


run_scenario(run_test, "--sites", "2", "--no-delay")
