#!/usr/bin/python3
"""Alice keeps a file open and flushes her saves. Her stale save makes a conflict copy of Bob's first edit.

Bob opens her save for writing before it is a version, reads it and edits it. Her next stale save must not replace the copy of his first
edit, which his second does not contain (B13, C16). --control loads after the flush has become a version.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_labels, make_content, require, run_scenario, wait_until

PATH = "plan.dwg"


def save_in_place(client, handle, label):
    client.write(handle, make_content(label))
    client.flush(handle)


def run(server):
    alice, bob, observer = (server.connect(0) for _ in range(3))
    alice.write_file(PATH, make_content("base"))
    alice_handle = alice.open(PATH, READ_WRITE)
    alice.read(alice_handle)
    bob.read_file(PATH)
    bob.write_file(PATH, make_content("bob 1"))
    save_in_place(alice, alice_handle, "alice 1")
    if IS_CONTROL:
        require(wait_until(lambda: len(observer.list_directory()) == 2), "the flush becomes a version")
    bob_handle = bob.open(PATH, READ_WRITE)
    require(get_label(bob.read(bob_handle)) == "alice 1", "Bob loads Alice's save")
    save_in_place(bob, bob_handle, "bob 2, an edit of alice 1")
    bob.close(bob_handle)
    save_in_place(alice, alice_handle, "alice 2")
    alice.close(alice_handle)
    labels = get_labels(server.wait_for_convergence())
    check("bob 1" in labels.values(), "Bob's first edit has a name", labels)


run_scenario(run, "--sites", "1", "--no-delay")
