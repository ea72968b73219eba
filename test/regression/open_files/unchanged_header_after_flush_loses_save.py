#!/usr/bin/python3
"""saves6-5: Bob rewrites a document in place, flushes, and then writes its header. Alice rewrites it before he closes.
His save gets no copy, although it was flushed whole and she has not read it (B13, C28).

--control leaves the FLUSH out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 6000
HEADER_BYTES = 100


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    alice.read_file(PATH)
    bob.read_file(PATH)
    first_handle, saved_content = bob.open(PATH, READ_WRITE), make_content("bob", SIZE_BYTES)
    bob.write(first_handle, saved_content)
    if not IS_CONTROL:
        bob.flush(first_handle)
    bob.write(first_handle, saved_content[:HEADER_BYTES])
    second_handle = alice.open(PATH, READ_WRITE)
    alice.write(second_handle, make_content("alice", SIZE_BYTES))
    bob.close(first_handle)
    alice.close(second_handle)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report(), server.run_command(0, "versions", PATH).stdout, sep="\n")
    check(saved_content in tree.values(), "a file equals the save of bob", list(tree))


run_scenario(run, "--sites", "1", "--no-delay")
