#!/usr/bin/python3
"""Alice has loaded a table, and another office then saves it. A program of hers appends a row without reading.

Her editor then saves the older version by deleting and creating the file. Partial writes are no loads, so the other office's edit must be
in a conflict copy (B13, C28). --control saves by overwriting.
"""
from accesslib import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

PATH, EDIT = "project/rooms.csv", b"edited by bob\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def run(cluster):
    alice, observer, bob = cluster.connect(0, "alice"), cluster.connect(0, "carol"), cluster.connect(1, "bob")
    bob.make_directory("project")
    bob.write_file(PATH, TABLE)
    wait_until(lambda: alice.read_file(PATH) == TABLE)
    newer = TABLE.replace(b"room 791900\n", EDIT)
    bob.write_file(PATH, newer)
    wait_until(lambda: observer.read_file(PATH) == newer)
    alice.with_handle(PATH, lambda handle: alice.write(handle, b"1000,appended\n", len(newer)), READ_WRITE)
    if not IS_CONTROL:
        alice.delete(PATH)
    alice.write_file(PATH, TABLE.replace(b"room 7919\n", b"edited by alice\n"))
    cluster.drain_sites()
    names = bob.list_directory("project")
    check(any(EDIT in bob.read_file(f"project/{name}") for name in names), f"a listed file has Bob's edit: {names}")
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run, "--no-delay")
