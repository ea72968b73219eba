#!/usr/bin/python3
"""core4-1: Bob creates a log, and Alice and he append to it in turn. He deletes it and creates it again.

That must make no conflict copy (C36). --control lets Bob read the log before he appends.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, run_scenario

PATH = "app.log"


def append_row(client, row):
    client.with_handle(PATH, lambda handle: client.write(handle, row, client.query_metadata(handle).size), access=READ_WRITE, disposition=OPEN_IF)


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    append_row(bob, b"first row\n")
    append_row(alice, b"second row\n")
    if IS_CONTROL:
        bob.read_file(PATH)
    append_row(bob, b"third row\n")
    server.drain(0)
    bob.delete(PATH)
    append_row(bob, b"new log\n")
    check_equal(list(server.wait_for_convergence()), [PATH], "the file names")


run_scenario(run_test, "--sites", "1", "--no-delay")
