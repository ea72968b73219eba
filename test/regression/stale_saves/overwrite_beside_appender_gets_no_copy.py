#!/usr/bin/python3
"""Bob has loaded a table. A program of Alice's, in the same office, appends a row, flushes it and keeps the file open.

The row becomes a version. Bob then saves his edit of the older one, so the row must be in a conflict copy (B13, C28).
--control lets Alice's program read the file before it appends.
"""
from accesslib import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

PATH, ROW = "project/rooms.csv", b"1000,added by alice\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def run(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(0, "bob"), cluster.connect(1, "carol")
    carol.make_directory("project")
    carol.write_file(PATH, TABLE)
    wait_until(lambda: bob.read_file(PATH) == TABLE)
    handle = alice.open(PATH, READ_WRITE)
    if IS_CONTROL:
        alice.read(handle)
    alice.write(handle, ROW, len(TABLE))
    alice.flush(handle)
    wait_until(lambda: carol.read_file(PATH) == TABLE + ROW)
    bob.write_file(PATH, TABLE.replace(b"room 7919\n", b"edited by bob\n"))
    alice.close(handle)
    cluster.drain_sites()
    names = carol.list_directory("project")
    check(any(ROW in carol.read_file(f"project/{name}") for name in names), f"a listed file has Alice's row: {names}")
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run, "--no-delay")
