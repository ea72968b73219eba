#!/usr/bin/python3
"""Alice keeps the handle that created a shared file. Bob overwrites the file, and both then append rows under a byte-range lock.

Each must read the other's flushed rows, and the file must have all of them (B8). --control reopens Alice's handle before the overwrite.
"""
from client_harness import (
    CREATE,
    IS_CONTROL,
    READ_WRITE,
    check_equal,
    run_scenario,
)

LOCK_BYTES = 1 << 20


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice_handle = alice.open("rooms.db", READ_WRITE, CREATE)
    alice.write(alice_handle, b"old;")
    alice.flush(alice_handle)
    if IS_CONTROL:
        alice.close(alice_handle)
        alice_handle = alice.open("rooms.db", READ_WRITE)
    bob.read_file("rooms.db")
    bob.write_file("rooms.db", b"new;")
    writers = [(alice, alice_handle, b"alice"), (bob, bob.open("rooms.db", READ_WRITE), b"bob")]
    expected = b"new;"
    for index in range(3):
        for client, handle, user in writers:
            row = b"%s %d;" % (user, index)
            client.lock_range(handle, 0, LOCK_BYTES)
            client.write(handle, row, len(client.read(handle)))
            client.flush(handle)
            client.unlock_range(handle, 0, LOCK_BYTES)
            expected += row
    for client, handle, _ in writers:
        client.close(handle)
    check_equal(server.connect(0).read_tree(), {"rooms.db": expected}, "one file has every committed row")


run_scenario(run, "--sites", "1", "--no-delay")
