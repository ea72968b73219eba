#!/usr/bin/python3
"""Alice appends rows to a log that was empty at her open. Bob, in the same office, reads the rows and truncates the log to 0. His handle is still open.

Her next rows, appended at the new end, must be accepted (S3, S30, and "Open files" in docs/smb.md). In one log each step holds an exclusive
byte-range lock, and in the other each row is flushed. --control lets Bob flush his truncation.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, get_status, run_scenario

LOCKED_RANGE = (0, 1 << 30)


def check_log(alice, bob, path, uses_locks):
    producer, consumer = alice.open(path, READ_WRITE, OPEN_IF), bob.open(path, READ_WRITE)

    def run_step(client, handle, function, *arguments):
        if uses_locks:
            client.lock_range(handle, *LOCKED_RANGE)
        status = get_status(function, *arguments)
        if uses_locks:
            client.unlock_range(handle, *LOCKED_RANGE)
        check_equal(status, "STATUS_SUCCESS", f"{path}: {function.__name__}{arguments}")

    def append_row(row):
        alice.write(producer, row, alice.query_metadata(producer).size)
        if not uses_locks:
            alice.flush(producer)

    def consume_rows():
        bob.read(consumer)
        bob.set_size(consumer, 0)
        if IS_CONTROL:
            bob.flush(consumer)

    run_step(alice, producer, append_row, b"first\n")
    run_step(bob, consumer, consume_rows)
    run_step(alice, producer, append_row, b"second\n")
    run_step(alice, producer, append_row, b"third\n")
    bob.close(consumer)
    check_equal(get_status(alice.close, producer), "STATUS_SUCCESS", f"{path}: Alice's CLOSE")
    check_equal(bob.read_file(path), b"second\nthird\n", f"{path}: content")


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    check_log(alice, bob, "locked.csv", uses_locks=True)
    check_log(alice, bob, "flushed.log", uses_locks=False)


run_scenario(run, "--sites", "1", "--no-delay")
