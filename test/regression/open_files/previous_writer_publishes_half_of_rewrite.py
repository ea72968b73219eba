#!/usr/bin/python3
"""saves5-3: Alice and Bob read, empty and rewrite a file in turn. Alice closes her handle when Bob has written half of his data.

Another office must read a whole save (B7). --control lets Bob finish writing first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, require, run_scenario, wait_until

PATH = "queue.txt"
BASE_ROWS, ALICE_ROWS, BOB_ROWS = b"first\n", b"first\nalice\n", b"first\nalice\nbob\n"


def start_rewrite(client, content):
    handle = client.open(PATH, READ_WRITE)
    client.read(handle)
    client.set_size(handle, 0)
    client.write(handle, content)
    return handle


def run_test(server):
    alice, bob, observer = server.connect(0), server.connect(0), server.connect(1)
    alice.write_file(PATH, BASE_ROWS)
    require(wait_until(lambda: observer.read_file(PATH) == BASE_ROWS, 60), "the file reaches the second site")
    offset = len(BOB_ROWS) if IS_CONTROL else len(BOB_ROWS) // 2
    alice_handle, bob_handle = start_rewrite(alice, ALICE_ROWS), start_rewrite(bob, BOB_ROWS[:offset])
    alice.close(alice_handle)
    wait_until(lambda: observer.read_file(PATH) != BASE_ROWS, 60)
    content = observer.read_file(PATH)
    check(content in (BASE_ROWS, ALICE_ROWS, BOB_ROWS), "the second site reads a whole save", content)
    bob.write(bob_handle, BOB_ROWS[offset:], offset)
    bob.close(bob_handle)


run_scenario(run_test, "--sites", "2", "--no-delay")
