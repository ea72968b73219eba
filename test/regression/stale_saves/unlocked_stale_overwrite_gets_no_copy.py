#!/usr/bin/python3
"""Bob overwrites Alice's save with stale data under a byte-range lock, and unlocks without a FLUSH. She reads that through her open
handle, empties the file and saves it again. Her first edit must be in a file or reported (B13, C28).

--control leaves the lock out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_label, get_labels, make_content, run_scenario

PATH, LOCK_OFFSET = "plan.dwg", 1 << 29


def overwrite(client, handle, label):
    client.set_size(handle, 0)
    client.write(handle, make_content(label))


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, make_content("base"))
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    alice.read(alice_handle)
    bob.read(bob_handle)
    overwrite(alice, alice_handle, "alice1")
    alice.flush(alice_handle)
    if not IS_CONTROL:
        bob.lock_range(bob_handle, LOCK_OFFSET, 1)
    overwrite(bob, bob_handle, "bob1")
    if not IS_CONTROL:
        bob.unlock_range(bob_handle, LOCK_OFFSET, 1)
    overwrite(alice, alice_handle, get_label(alice.read(alice_handle)) + "+alice2")
    alice.close(alice_handle)
    bob.close(bob_handle)
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check("alice1" in labels.values() or "plan" in report, "Alice's first edit has a name or a report", (labels, report))


run_scenario(run, "--sites", "1", "--no-delay")
