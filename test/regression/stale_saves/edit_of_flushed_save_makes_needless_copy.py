#!/usr/bin/python3
"""clients5-1: Alice keeps a file open and flushes a stale save. Bob opens it for writing before it is a version, reads it and edits it.

His edit continues her save, which must get no conflict copy (C36). --control loads after the flush has become a version.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_labels, make_content, require, run_scenario, wait_until

ATTEMPT_COUNT = 5  # On a loaded machine, a flush can become a version before Bob's read.


def edit_flushed_save(server, directory):
    alice, bob, observer = (server.connect(0) for _ in range(3))
    path = f"{directory}/plan.dwg"
    alice.make_directory(directory)
    alice.write_file(path, make_content("base"))
    alice_handle = alice.open(path, READ_WRITE)
    alice.read(alice_handle)
    bob.read_file(path)
    bob.write_file(path, make_content("bob 1"))
    alice.write(alice_handle, make_content("alice"))
    alice.flush(alice_handle)
    if IS_CONTROL:
        require(wait_until(lambda: len(observer.list_directory(directory)) == 2), "the flush becomes a version")
    bob_handle = bob.open(path, READ_WRITE)
    require(get_label(bob.read(bob_handle)) == "alice", "Bob loads Alice's save")
    bob.write(bob_handle, make_content("bob 2"))
    bob.close(bob_handle)
    alice.close(alice_handle)


def run_test(server):
    for index in range(ATTEMPT_COUNT):
        edit_flushed_save(server, f"project{index}")
    labels = get_labels(server.wait_for_convergence())
    check("alice" not in labels.values(), "Alice's save has no conflict copy", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
