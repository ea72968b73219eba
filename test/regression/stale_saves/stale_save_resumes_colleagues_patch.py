#!/usr/bin/python3
"""Bob has loaded a table. A program of Alice's, in the same office, appends a row without reading, and closes the file.

Bob then rewrites the file in place, with a flush after its header. The row must be in a conflict copy (B13, C28). --control omits the flush.
"""
from accesslib import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

PATH, ROW, HEADER_BYTES = "project/rooms.csv", b"1000,added by alice\n", 512
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def run(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(0, "bob"), cluster.connect(1, "carol")
    carol.make_directory("project")
    carol.write_file(PATH, TABLE)
    wait_until(lambda: bob.read_file(PATH) == TABLE)
    alice.with_handle(PATH, lambda handle: alice.write(handle, ROW, len(TABLE)), READ_WRITE)
    edit, handle = TABLE.replace(b"room 7919\n", b"a much longer name that bob has entered\n"), bob.open(PATH, READ_WRITE)
    bob.write(handle, edit[:HEADER_BYTES])
    if not IS_CONTROL:
        bob.flush(handle)
    bob.write(handle, edit[HEADER_BYTES:], HEADER_BYTES)
    bob.close(handle)
    cluster.drain_sites()
    names = carol.list_directory("project")
    check(any(ROW in carol.read_file(f"project/{name}") for name in names), f"a listed file has Alice's row: {names}")


run_scenario(run, "--no-delay")
