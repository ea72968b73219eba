#!/usr/bin/python3
"""saves6-4: Alice has a document open while Bob saves it. She rewrites it, and reads her own bytes back before she closes.
That read counts as a load of Bob's version, which gets no copy or report (B13, C28).

--control leaves the read out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 6000


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    alice.read_file(PATH)
    bob.read_file(PATH)
    handle, saved_content = alice.open(PATH, READ_WRITE), make_content("bob", SIZE_BYTES)
    bob.write_file(PATH, saved_content)
    alice.write(handle, make_content("alice", SIZE_BYTES))
    if not IS_CONTROL:
        alice.read(handle)
    alice.close(handle)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(saved_content in tree.values(), "a file equals the save of bob", list(tree))


run_scenario(run, "--sites", "1", "--no-delay")
