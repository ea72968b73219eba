#!/usr/bin/python3
"""clients2-15: Bob rewrites a file under a byte-range lock, and unlocks without a FLUSH. Alice overwrites it without reading.

Bob's CLOSE must fail, or his edit must have a name or a report (B13). --control leaves the lock out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, get_status, make_content, run_scenario

PATH, LOCK_OFFSET = "plan.dwg", 1 << 29


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, make_content("base"))
    server.drain(0)
    handle = bob.open(PATH, READ_WRITE)
    bob.read(handle)
    if not IS_CONTROL:
        bob.lock_range(handle, LOCK_OFFSET, 1)
    bob.write(handle, make_content("bob"))
    if not IS_CONTROL:
        bob.unlock_range(handle, LOCK_OFFSET, 1)
    alice.write_file(PATH, make_content("alice"))
    status = get_status(bob.close, handle)
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check(status != "STATUS_SUCCESS" or "bob" in labels.values() or "plan" in report, "Bob's edit has an error, a name or a report", (status, labels, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
