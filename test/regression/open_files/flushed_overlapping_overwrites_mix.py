#!/usr/bin/python3
"""Bob overwrites a file, and flushes its first half. Alice, in the same office, then overwrites it too. Every request succeeds.

Each closed save must survive whole, and no file may mix the two (B7, B13, C17). --control leaves out that flush.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, run_scenario

ALICE, BOB = b"A" * 12, b"B" * 12


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    for name, is_bob_finished in (("early.dwg", False), ("late.dwg", True)):
        bob.write_file(name, b"0" * 12)
        alice.read_file(name)
        first = bob.open(name, READ_WRITE, OVERWRITE_IF)
        bob.write(first, BOB[:6])
        if not IS_CONTROL:
            bob.flush(first)
        if is_bob_finished:
            bob.write(first, BOB[6:], 6)
        second = alice.open(name, READ_WRITE, OVERWRITE_IF)
        alice.write(second, ALICE)
        if not is_bob_finished:
            bob.write(first, BOB[6:], 6)
        bob.close(first)
        alice.close(second)
        contents = {content for path, content in server.wait_for_convergence().items() if path.startswith(name[:-4])}
        check(contents - {BOB[:6]} == {ALICE, BOB}, f"{name} and its copies have both saves and no mix", contents)


run_scenario(run, "--sites", "2")
