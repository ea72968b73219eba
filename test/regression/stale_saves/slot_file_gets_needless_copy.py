#!/usr/bin/python3
"""saves7-7: Alice initializes a file of slots and keeps it open without a flush. Bob writes his slot and Alice hers.
Her close makes a conflict copy (C36, S30).

--control: Alice flushes the initialized file.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, make_content, run_scenario

PATH, SLOT_BYTES = "slots.dat", 64


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice_handle = alice.open(PATH, READ_WRITE, OPEN_IF)
    alice.write(alice_handle, bytes(3 * SLOT_BYTES))
    if IS_CONTROL:
        alice.flush(alice_handle)
    bob_handle = bob.open(PATH, READ_WRITE)
    bob.write(bob_handle, make_content("bob", SLOT_BYTES), 2 * SLOT_BYTES)
    alice.write(alice_handle, make_content("alice", SLOT_BYTES))
    alice.close(alice_handle)
    bob.close(bob_handle)
    tree = server.wait_for_convergence()
    check_equal(list(tree), [PATH], "the file has no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
