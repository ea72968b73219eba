#!/usr/bin/python3
"""A Mac has an idle writable handle of an outdated version. Its second program is saving the current version in place when that handle closes.

The connection ends, and the Mac reopens the file and writes the rest. That must fail, or the file is a mix (S16, B7).
--control leaves the idle handle open.
"""
import os
import time

from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_status, make_content, require, run_scenario, wait_until

PATH, HALF_BYTES = "plan.dwg", 2048


def run(server):
    (alice, bob), lease_key, edit = server.connect_all(), os.urandom(16), make_content("version 3")
    alice.write_file(PATH, make_content("version 1"))
    require(wait_until(lambda: bob.read_file(PATH)), "version 1 reaches the second site")
    idle_handle = alice.open(PATH, READ_WRITE, lease_key=lease_key)
    bob.write_file(PATH, make_content("version 2"))
    require(wait_until(lambda: get_label(alice.with_handle(PATH, alice.read, lease_key=lease_key)) == "version 2"), "version 2 arrives")
    alice.write(alice.open(PATH, READ_WRITE, lease_key=lease_key), edit[:HALF_BYTES])
    if not IS_CONTROL:
        alice.close(idle_handle)
    alice.disconnect()
    time.sleep(2)
    alice.reconnect()
    status = get_status(alice.with_handle, PATH, lambda handle: alice.write(handle, edit[HALF_BYTES:], HALF_BYTES), access=READ_WRITE)
    check(server.wait_for_convergence()[PATH] in (make_content("version 2"), edit), "the file is one version", status)


run_scenario(run, "--sites", "2", "--no-delay")
