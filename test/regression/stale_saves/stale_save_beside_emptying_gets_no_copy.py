#!/usr/bin/python3
"""saves7-3: Alice loads Carol's version and empties the file to save it. Bob, who has an older version, probes the header,
and then empties and rewrites the file. Alice's save fails, and Carol's version gets no copy (B13, C28).

--control leaves Bob's read out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_status, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 6000


def run_test(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    contents = {label: make_content(label, SIZE_BYTES) for label in ("original", "alice", "bob", "carol")}
    carol.write_file(PATH, contents["original"])
    alice.read_file(PATH)
    bob.read_file(PATH)
    carol.write_file(PATH, contents["carol"])
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    alice.read(alice_handle)
    alice.set_size(alice_handle, 0)
    if not IS_CONTROL:
        bob.read(bob_handle, 0, 32)
    bob.set_size(bob_handle, 0)
    bob.write(bob_handle, contents["bob"])
    bob.close(bob_handle)
    print(get_status(alice.write, alice_handle, contents["alice"]), get_status(alice.close, alice_handle))
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(contents["carol"] in tree.values(), "a file equals the save of carol", list(tree))


run_scenario(run_test, "--sites", "1", "--no-delay")
