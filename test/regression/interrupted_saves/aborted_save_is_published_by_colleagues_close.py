#!/usr/bin/python3
"""design-2: Alice has written a whole save in place. Bob writes the first half of his. Alice closes, and Bob's connection ends.
The name must have Alice's save, and no mix.

--control lets Alice close before Bob writes.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 16384


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    alice.read_file(PATH)
    bob.read_file(PATH)
    handle, saved_content = alice.open(PATH, READ_WRITE), make_content("alice", SIZE_BYTES)
    alice.write(handle, saved_content)
    if IS_CONTROL:
        alice.close(handle)
    bob.write(bob.open(PATH, READ_WRITE), make_content("bob", SIZE_BYTES // 2))
    if not IS_CONTROL:
        alice.close(handle)
    bob.disconnect()
    time.sleep(3)
    tree = server.wait_for_convergence()
    check(tree[PATH] == saved_content, "the name has the save of alice", list(tree))


run_scenario(run, "--sites", "1", "--no-delay")
