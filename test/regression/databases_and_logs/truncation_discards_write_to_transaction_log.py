#!/usr/bin/python3
"""clients2-15: Bob rewrites a file with the name of a transaction log, without a FLUSH. Alice overwrites it without reading.

Bob's CLOSE must fail, or his content must have a name or a report (B13). --control uses an ordinary name.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, get_status, make_content, run_scenario

PATH = "site-notes" if IS_CONTROL else "site-journal"


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, make_content("base"))
    server.drain(0)
    handle = bob.open(PATH, READ_WRITE)
    bob.read(handle)
    bob.write(handle, make_content("bob"))
    alice.write_file(PATH, make_content("alice"))
    status = get_status(bob.close, handle)
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check(status != "STATUS_SUCCESS" or "bob" in labels.values() or PATH in report, "Bob's edit has an error, a name or a report", (status, labels, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
