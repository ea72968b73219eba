#!/usr/bin/python3
"""Alice has saved a file and opens it again, without a read. Bob, in her office, overwrites it. She rewrites all of it from her older version, and flushes.

She then updates a header under a byte-range lock, and closes. Bob's edit must be in a conflict copy (B13, C28). --control takes no lock.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario

PATH, EDIT = "rooms.csv", b"edit of bob\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, TABLE)
    handle = alice.open(PATH, READ_WRITE)
    bob.write_file(PATH, bob.read_file(PATH).replace(b"room 158380\n", EDIT))
    alice.write(handle, TABLE.replace(b"room 7919\n", b"by alice.\n"))
    alice.flush(handle)
    if not IS_CONTROL:
        alice.lock_range(handle, 0, 8)
    alice.write(handle, b"1", 0)
    alice.close(handle)
    tree = server.wait_for_convergence()
    check(any(EDIT in content for content in tree.values()), "a listed file has Bob's edit", list(tree))
    print(server.get_conflict_report())


run_scenario(run, "--sites", "1")
