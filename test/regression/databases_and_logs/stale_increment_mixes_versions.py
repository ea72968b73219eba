#!/usr/bin/python3
"""saves6-8: Bob saves a longer version. Alice, who has loaded the earlier one, writes an increment at its end. His version
gets a copy, but the name has his version with her increment in the middle, and no file has her document (B3, B7).

--control: she opens her handle before his save.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.pdf", 100_000


def run(server):
    alice, bob = server.connect_all()
    bob.write_file(PATH, make_content("original", SIZE_BYTES))
    server.wait_for_convergence()
    alice.read_file(PATH)
    increment = make_content("alice")
    handle = alice.open(PATH, READ_WRITE) if IS_CONTROL else None
    bob.write_file(PATH, make_content("bob", 120_000))
    server.wait_for_convergence()
    handle = handle or alice.open(PATH, READ_WRITE)
    alice.write(handle, increment, SIZE_BYTES)
    alice.close(handle)
    tree = server.wait_for_convergence()
    check(make_content("original", SIZE_BYTES) + increment in tree.values(), "a file equals the document of alice", {name: len(content) for name, content in tree.items()})


run_scenario(run, "--sites", "2", "--no-delay")
