#!/usr/bin/python3
"""clients3-9: a stale editor rewrites a file in place through two handles: first a quarter, which covers a colleague's edit, and then
the rest, which overlaps that quarter by 16 bytes.

The edit must be in a conflict copy (B13, C28). --control leaves the overlap out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario

PATH, EDIT = "rooms.csv", b"edit of bob\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))
OVERLAP_BYTES = 0 if IS_CONTROL else 16


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    bob.write_file(PATH, TABLE)
    content = alice.read_file(PATH).replace(b"room 7919\n", b"by alice.\n")
    bob.write_file(PATH, TABLE.replace(b"room 158380\n", EDIT))
    server.drain(0)
    header_size = len(content) // 4
    body_offset = header_size - OVERLAP_BYTES
    alice.with_handle(PATH, lambda handle: alice.write(handle, content[:header_size]), access=READ_WRITE)
    alice.with_handle(PATH, lambda handle: alice.write(handle, content[body_offset:], body_offset), access=READ_WRITE)
    tree = server.wait_for_convergence()
    check(any(EDIT in data for data in tree.values()), "a listed file has Bob's edit", (list(tree), server.get_conflict_report()))


run_scenario(run_test, "--sites", "1", "--no-delay")
