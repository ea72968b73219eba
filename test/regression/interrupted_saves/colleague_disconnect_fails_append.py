#!/usr/bin/python3
"""handles4-5: one device updates the first 60 of 100 bytes. Another reads the file and appends a row. The first loses its connection.

The row must be saved (docs/smb.md, rule 1: another device's lost connection never fails a session). With --control the first closes the file.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, get_status, run_scenario

PATH, ROW = "table.dat", b"appended row"


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, b"0" * 100)
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    alice.read(alice_handle)
    alice.write(alice_handle, b"A" * 60)
    bob.write(bob_handle, ROW, len(bob.read(bob_handle)))
    if IS_CONTROL:
        alice.close(alice_handle)
    alice.disconnect()
    time.sleep(3)
    check_equal(get_status(bob.close, bob_handle), "STATUS_SUCCESS", "the close of the connected device succeeds")
    check(bob.read_file(PATH).endswith(ROW), "the file has the row")


run_scenario(run_test, "--sites", "1", "--no-delay")
