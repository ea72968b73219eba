#!/usr/bin/python3
"""seeds-35001321: an unflushed save that a device with an unflushed append reads and overwrites must be reported, once.

With --control the save is closed first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("plan.dat", b"o" * 4096)
    alice_handle, bob_handle = alice.open("plan.dat", READ_WRITE), bob.open("plan.dat", READ_WRITE)
    bob.read(bob_handle)
    bob.write(bob_handle, b"B" * 1024, 4096)
    alice.write(alice_handle, b"A" * 4096, 0)
    bob.read(bob_handle)
    bob.write(bob_handle, b"B" * 4096, 0)
    closes = [(bob, bob_handle), (alice, alice_handle)]
    for client, handle in reversed(closes) if IS_CONTROL else closes:
        client.close(handle)
    server.wait_for_convergence()
    check_equal(server.run_command(0, "conflicts").stdout.count("cut off save  plan.dat"), 1, "the number of cut-off saves")


run_scenario(run_test, "--sites", "1", "--no-delay")
