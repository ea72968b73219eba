#!/usr/bin/python3
"""A client opens a file for its attributes between a colleague's last WRITE and CLOSE. It gets a read lease and the last version's
size. The CLOSE changes the size, so it must break that lease (B8).

--control opens the file before the overwrite.
"""
import os

from client_harness import IS_CONTROL, LEASE_READ, OVERWRITE_IF, READ_ATTRIBUTES, READ_WRITE, check, run_scenario, wait_until


def run_test(server):
    editor, viewer, lease_key = server.connect(0), server.connect(0), os.urandom(16)

    def query_size():
        return viewer.query_metadata(viewer.open("plan.dwg", READ_ATTRIBUTES, lease_key=lease_key)).size

    editor.write_file("plan.dwg", b"old")
    if IS_CONTROL:
        cached_size = query_size()
    handle = editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    editor.write(handle, b"N" * 100)
    if not IS_CONTROL:
        cached_size = query_size()
    editor.close(handle)
    is_coherent = wait_until(lambda: cached_size == 100 or not viewer.leases[lease_key] & LEASE_READ, 5)
    check(is_coherent, "no read lease covers an outdated size", {"size": cached_size, "lease_state": viewer.leases[lease_key]})


run_scenario(run_test, "--sites", "1", "--no-delay")
