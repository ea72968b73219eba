#!/usr/bin/python3
"""In one office, Alice reads Bob's unflushed overwrite through a writable handle, and then empties the file to save it.

Each acknowledged edit must end in a file (B13, C28). In claimed.dwg Bob flushes after her writes and saves again. In peeked.dwg she has
read only the header. In stale.dwg and aborted.dwg his overwrite lacks her previous save, and in aborted.dwg he is cut off before her save.
--control flushes Bob's overwrite before she reads it.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_labels, get_status, make_content, run_scenario


def overwrite(client, handle, label):
    client.set_size(handle, 0)
    client.write(handle, make_content(label))


def run(server):
    acknowledged = {}

    def flush(client, handle, path, label):
        if get_status(client.flush, handle) == "STATUS_SUCCESS":
            acknowledged.setdefault(path, set()).update(label.split("+"))

    for path in "claimed.dwg", "peeked.dwg", "stale.dwg", "aborted.dwg":
        alice, bob = server.connect(0), server.connect(0)
        alice.write_file(path, make_content("base"))
        alice_handle, bob_handle = alice.open(path, READ_WRITE), bob.open(path, READ_WRITE)
        alice.read(alice_handle)
        bob.read(bob_handle)
        if path in ("stale.dwg", "aborted.dwg"):
            overwrite(alice, alice_handle, "alice1")
            flush(alice, alice_handle, path, "alice1")
        overwrite(bob, bob_handle, "bob1")
        if IS_CONTROL:
            flush(bob, bob_handle, path, "bob1")
        if path == "peeked.dwg":
            alice.read(alice_handle, 0, 2)
            label = "alice2"
        else:
            label = get_label(alice.read(alice_handle)) + "+alice2"
        if path == "aborted.dwg":
            bob.disconnect()
            time.sleep(2)
        overwrite(alice, alice_handle, label)
        if path != "claimed.dwg":
            flush(alice, alice_handle, path, label)
        if path != "aborted.dwg":
            flush(bob, bob_handle, path, "bob1")
        if path == "claimed.dwg":
            if get_status(overwrite, bob, bob_handle, "bob1+bob2") == "STATUS_SUCCESS":
                flush(bob, bob_handle, path, "bob1+bob2")
            flush(alice, alice_handle, path, label)
        get_status(alice.close, alice_handle)
        if path != "aborted.dwg":
            get_status(bob.close, bob_handle)
    labels = get_labels(server.wait_for_convergence())
    for path, edits in acknowledged.items():
        kept = {name: label for name, label in labels.items() if name.startswith(path.removesuffix(".dwg"))}
        check(edits <= {edit for label in kept.values() for edit in label.split("+")}, f"{path} keeps {sorted(edits)}", kept)


run_scenario(run, "--sites", "1", "--no-delay")
