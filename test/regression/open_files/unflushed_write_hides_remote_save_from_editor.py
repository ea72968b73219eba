#!/usr/bin/python3
"""seeds-1310000407 (B5): a colleague has a file open with an unflushed write, and another office saves it.

An editor in the colleague's office, which opens the file for writing, must get that save within 30 s. With --control the colleague has not written.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

PATH = "plan.dwg"


def run_test(server):
    colleague, editor, remote = server.connect(0), server.connect(0), server.connect(1)
    colleague.write_file(PATH, b"first")
    server.wait_for_convergence()
    handle = colleague.open(PATH, READ_WRITE)
    if not IS_CONTROL:
        colleague.write(handle, b"F")
    remote.read_file(PATH)
    remote.write_file(PATH, b"second")
    check(wait_until(lambda: editor.with_handle(PATH, editor.read, access=READ_WRITE) == b"second", 30), "an open for writing gets the other office's save")


run_scenario(run_test, "--sites", "2", "--no-delay")
