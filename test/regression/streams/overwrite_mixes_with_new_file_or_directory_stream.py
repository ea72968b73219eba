#!/usr/bin/python3
"""Alice overwrites what Bob, in the same office, is saving: a new file that he opened with OPEN_IF, and a directory's named stream.

Each must end as one whole save, and Bob's must not be acknowledged unless it is kept (B7, B13). --control lets Bob finish first.
"""
from client_harness import IS_CONTROL, OPEN_IF, OVERWRITE_IF, READ_WRITE, check, check_equal, get_status, run_scenario


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    first = bob.open("new.dwg", READ_WRITE, OPEN_IF)
    bob.write(first, b"B" * 6)
    if not IS_CONTROL:
        alice.write_file("new.dwg", b"A" * 3)
    statuses = {get_status(bob.write, first, b"B" * 6, 6), get_status(bob.close, first)}
    expected = b"B" * 12 if statuses == {"STATUS_SUCCESS"} else b"A" * 3
    check_equal(alice.read_file("new.dwg"), expected, "the file has the last acknowledged save")

    alice.make_directory("item")
    alice.write_file("item:notes", b"old")
    first = bob.open("item:notes", READ_WRITE, OVERWRITE_IF)
    bob.write(first, b"bob")
    second = None if IS_CONTROL else alice.open("item:notes", READ_WRITE, OVERWRITE_IF)
    status, content = get_status(bob.close, first), bob.read_file("item:notes")
    check(content == (b"bob" if status == "STATUS_SUCCESS" else b"old"), "the stream has the last acknowledged save", (status, content))
    if second:
        alice.write(second, b"alice")
        alice.close(second)
        check_equal(bob.read_file("item:notes"), b"alice", "the later overwrite succeeds")


run_scenario(run, "--sites", "1", "--no-delay")
