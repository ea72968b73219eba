#!/usr/bin/python3
"""spec-6 (B8): a Windows program has a file open for reading, with a lease and all sharing. A colleague saves a longer version.

That computer's listing must give the new size. With --control the handle denies deletes.
"""
import os

from client_harness import IS_CONTROL, check_equal, run_scenario


def run_test(server):
    viewer, colleague = server.connect(0), server.connect(0)
    colleague.write_file("plan.dwg", b"0" * 12)
    viewer.read(viewer.open("plan.dwg", sharing=3 if IS_CONTROL else 7, lease_key=os.urandom(16), lease_state=1))
    colleague.write_file("plan.dwg", b"A" * 20)
    check_equal(viewer.list_directory()["plan.dwg"].size, 20, "the listing gives the size of the save")


run_scenario(run_test, "--sites", "1", "--no-delay")
