#!/usr/bin/python3
"""clients5-2: Alice's stale save rewrites Bob's version in place, while a third device's viewer has 16 unflushed bytes in the file.

The viewer closes first. Bob's edit must have a name or a report (B13, C28). --control lets Alice close first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario

PATH = "plan.dwg"


def run_test(server):
    alice, bob, viewer = (server.connect(0) for _ in range(3))
    alice.write_file(PATH, make_content("base"))
    alice.read_file(PATH)
    bob.read_file(PATH)
    bob.write_file(PATH, make_content("bob"))
    handles = {viewer: viewer.open(PATH, READ_WRITE)}
    viewer.write(handles[viewer], viewer.read(handles[viewer], 100, 16), 100)
    handles[alice] = alice.open(PATH, READ_WRITE)
    alice.write(handles[alice], make_content("alice"))
    for client in (alice, viewer) if IS_CONTROL else (viewer, alice):
        client.close(handles[client])
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check("bob" in labels.values() or "plan" in report, "Bob's edit has a name or a report", (labels, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
