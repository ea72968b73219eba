#!/usr/bin/python3
"""handles5-1 (B3, B13): a stale editor's second patch silently removes a colleague's edit that the name had shown.

Bob edits records 5 and 8, and appends a record. Ana's stale, locked append goes on top of his version. Bob sees that the file still has his
edit of record 8, and deletes the conflict copies. Ana patches record 5. His edit must be in a file or have a new listed notice.
--control leaves the conflict copies in place.
"""
import hashlib
import time

from client_harness import IS_CONTROL, READ_WRITE, check, require, run_scenario

PATH, RECORD_SIZE = "table.dat", 4096


def make_record(label):
    return (label + "|" + hashlib.sha256(label.encode()).hexdigest() * 65)[:RECORD_SIZE].encode()


def run_test(server):
    ana, viewer, bob = server.connect(0), server.connect(0), server.connect(1)
    records = [make_record(f"original {index}") for index in range(12)]
    bob.write_file(PATH, b"".join(records))
    server.wait_for_convergence()
    ana.read_file(PATH)
    records[5] = make_record("other edit of bob")
    records[8] = edit = make_record("edit of bob")
    bob.write_file(PATH, b"".join(records) + make_record("row of bob"))
    server.wait_for_convergence()
    viewer.read_file(PATH)
    handle = ana.open(PATH, READ_WRITE)
    ana.lock_range(handle, 1 << 30, 1)
    ana.write(handle, make_record("row of ana"), 12 * RECORD_SIZE)
    ana.close(handle)
    tree = server.wait_for_convergence()
    require(edit in tree[PATH] and len(tree) > 1, "the name has the edit of bob, beside conflict copies")
    if not IS_CONTROL:
        for name in tree.keys() - {PATH}:
            bob.delete(name)
    server.wait_for_convergence()
    earlier_report = server.get_conflict_report()
    ana.with_handle(PATH, lambda handle: ana.write(handle, make_record("patch of ana"), 5 * RECORD_SIZE), access=READ_WRITE)
    time.sleep(5)
    tree, report = server.wait_for_convergence(), server.get_conflict_report()
    check(any(edit in content for content in tree.values()) or report != earlier_report, "the edit of bob is in a file, or reported", (list(tree), report))


run_scenario(run_test, "--sites", "2", "--no-delay")
