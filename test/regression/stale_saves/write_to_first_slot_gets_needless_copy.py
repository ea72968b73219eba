#!/usr/bin/python3
"""saves7-7 (C36, S30): Alice initializes a file of slots and keeps it open without a flush. Bob writes slot 0 and Alice slot 1.

The file must have both slots and no conflict copy. With --control Bob writes slot 2.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check, make_content, run_scenario

PATH, SLOT_BYTES = "slots.dat", 64


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice_handle = alice.open(PATH, READ_WRITE, OPEN_IF)
    slots = [bytes(SLOT_BYTES)] * 3
    alice.write(alice_handle, b"".join(slots))
    bob_handle = bob.open(PATH, READ_WRITE)
    for name, client, handle, index in ("bob", bob, bob_handle, 2 if IS_CONTROL else 0), ("alice", alice, alice_handle, 1):
        slots[index] = make_content(name, SLOT_BYTES)
        client.write(handle, slots[index], index * SLOT_BYTES)
    alice.close(alice_handle)
    bob.close(bob_handle)
    tree = server.wait_for_convergence()
    check(tree == {PATH: b"".join(slots)}, "one file has both slots", list(tree))


run_scenario(run_test, "--sites", "1", "--no-delay")
