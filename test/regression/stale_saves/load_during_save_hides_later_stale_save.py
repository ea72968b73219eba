#!/usr/bin/python3
"""Alice opens a file for writing and loads it just before the CLOSE of Bob's first save. She keeps it open, and he saves again.

Her save in place lacks his second edit, which must get a conflict copy (B13, C28). --control loads after his first CLOSE.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_label, get_labels, make_content, require, run_scenario

PATH = "plan.dwg"


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    bob.write_file(PATH, make_content("base"))
    bob_handle = bob.open(PATH, READ_WRITE, OVERWRITE_IF)
    bob.write(bob_handle, make_content("bob 1"))
    if IS_CONTROL:
        bob.close(bob_handle)
    handle = alice.open(PATH, READ_WRITE)
    require(get_label(alice.read(handle)) in ("base", "bob 1"), "Alice loads the file")
    if not IS_CONTROL:
        bob.close(bob_handle)
    bob.write_file(PATH, make_content("bob 2"))
    alice.write(handle, make_content("alice"))
    alice.close(handle)
    labels = get_labels(server.wait_for_convergence())
    check({"alice", "bob 2"} <= set(labels.values()), "both edits have a name", labels)
    print(server.get_conflict_report())


run_scenario(run, "--sites", "1", "--no-delay")
