#!/usr/bin/python3
"""saves7-8: Bob rewrites a file. Before he sets its size, Alice writes a longer document, flushes it and fills in its header.
Both closes succeed, and no file equals her save (B13).

--control leaves Alice's flush out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, HEADER_BYTES = "plan.dwg", 100


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", 6000))
    alice.read_file(PATH)
    bob.read_file(PATH)
    alice_content, bob_content = make_content("alice", 15000), make_content("bob", 7000)
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    bob.write(bob_handle, bob_content)
    alice.write(alice_handle, bytes(HEADER_BYTES) + alice_content[HEADER_BYTES:])
    if not IS_CONTROL:
        alice.flush(alice_handle)
    alice.write(alice_handle, alice_content[:HEADER_BYTES])
    bob.set_size(bob_handle, len(bob_content))
    bob.close(bob_handle)
    alice.close(alice_handle)
    tree = server.wait_for_convergence()
    check(alice_content in tree.values(), "a file equals the save of alice", {name: len(content) for name, content in tree.items()})


run_scenario(run_test, "--sites", "1", "--no-delay")
