#!/usr/bin/python3
"""saves7-4: Alice and Bob have an older version than Carol's, and rewrite the file at the same time. Alice reads her own
bytes back before she closes. Carol's version gets no copy or report (B13, C28).

--control leaves the read out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.dwg", 6000


def run_test(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    contents = {label: make_content(label, SIZE_BYTES) for label in ("original", "alice", "bob", "carol")}
    carol.write_file(PATH, contents["original"])
    alice.read_file(PATH)
    bob.read_file(PATH)
    carol.write_file(PATH, contents["carol"])
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    bob.write(bob_handle, contents["bob"][:4096])
    alice.write(alice_handle, contents["alice"])
    if not IS_CONTROL:
        alice.read(alice_handle)
    alice.close(alice_handle)
    bob.write(bob_handle, contents["bob"][4096:], 4096)
    bob.close(bob_handle)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(contents["carol"] in tree.values(), "a file equals the save of carol", list(tree))


run_scenario(run_test, "--sites", "1", "--no-delay")
