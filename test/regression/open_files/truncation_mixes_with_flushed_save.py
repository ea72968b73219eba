#!/usr/bin/python3
"""Bob overwrites a file and flushes its first half. Alice, in the same office, empties it through an open handle and saves.

No file may mix the two saves (B7). --control lets Alice open the file to overwrite it.
"""
from client_harness import IS_CONTROL, OPEN_IF, OVERWRITE_IF, READ_WRITE, check, get_status, run_scenario


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    bob.write_file("plan.dwg", b"0" * 12)
    first = bob.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    bob.write(first, b"B" * 6)
    bob.flush(first)
    second = alice.open("plan.dwg", READ_WRITE, OVERWRITE_IF if IS_CONTROL else OPEN_IF)
    alice.set_size(second, 0)
    alice.write(second, b"A" * 12)
    alice.close(second)
    get_status(bob.write, first, b"B" * 6, 6)
    get_status(bob.close, first)
    tree = server.wait_for_convergence()
    check(all(len(set(content)) == 1 for content in tree.values()), "no file mixes the two saves", tree)


run_scenario(run, "--sites", "2")
