#!/usr/bin/python3
"""A stale editor rewrites a file in place through two handles: first a quarter, which covers a colleague's edit, and then the rest.

That edit must be in a conflict copy (B13, C28). --control writes both parts through one handle.
"""
from accesslib import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

PATH, EDIT = "project/rooms.csv", b"edit of bob\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def run(cluster):
    alice, observer, bob = cluster.connect(0, "alice"), cluster.connect(0, "carol"), cluster.connect(1, "bob")
    bob.make_directory("project")
    bob.write_file(PATH, TABLE)
    wait_until(lambda: alice.read_file(PATH) == TABLE)
    newer = TABLE.replace(b"room 158380\n", EDIT)
    bob.write_file(PATH, newer)
    wait_until(lambda: observer.read_file(PATH) == newer)
    content, offset, handle = TABLE.replace(b"room 7919\n", b"by alice.\n"), len(TABLE) // 4, alice.open(PATH, READ_WRITE)
    alice.write(handle, content[:offset])
    if not IS_CONTROL:
        alice.close(handle)
        handle = alice.open(PATH, READ_WRITE)
    alice.write(handle, content[offset:], offset)
    alice.close(handle)
    cluster.drain_sites()
    names = bob.list_directory("project")
    check(any(EDIT in bob.read_file(f"project/{name}") for name in names), f"a listed file has Bob's edit: {names}")
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run, "--no-delay")
