#!/usr/bin/python3
"""Alice and Bob keep a queue file open, and take turns under a byte-range lock on a separate lock file. Each reads the
queue, empties it and writes it again with one more row.

No request may fail (S3; applications.md, "Databases"). --control locks the queue file itself.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, run_scenario

PATH, OPEN_IF, LOCK_OFFSET = "queue.txt", 3, 1 << 29


def add_row(client, row):
    data_handle = client.open(PATH, READ_WRITE)
    lock_handle = data_handle if IS_CONTROL else client.open("queue.lock", READ_WRITE, OPEN_IF)
    client.lock_range(lock_handle, LOCK_OFFSET, 1)
    rows = client.read(data_handle)
    client.set_size(data_handle, 0)
    client.write(data_handle, rows + row)
    client.unlock_range(lock_handle, LOCK_OFFSET, 1)
    return data_handle


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, b"first\n")
    alice_handle, bob_handle = add_row(alice, b"alice\n"), add_row(bob, b"bob\n")
    check_equal(get_status(alice.close, alice_handle), "STATUS_SUCCESS", "the status of Alice's CLOSE")
    check_equal(get_status(bob.close, bob_handle), "STATUS_SUCCESS", "the status of Bob's CLOSE")
    check_equal(bob.read_file(PATH), b"first\nalice\nbob\n", "the queue")


run_scenario(run, "--sites", "1", "--no-delay")
