#!/usr/bin/python3
"""Alice has loaded a table, and another office then saves it. A program of hers appends a row without reading.

Her editor then saves the older version: by deleting and creating the file, or by two renames as Office does. Partial writes are no loads,
so the other office's edit must be in a conflict copy (B13, C28). --control omits the append.
"""
from accesslib import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

EDIT = b"edited by bob\n"
TABLE = b"".join(b"%d,room %d\n" % (number, number * 7919) for number in range(200))


def save_by_delete(client, directory, content):
    client.delete(f"{directory}/rooms.csv")
    client.write_file(f"{directory}/rooms.csv", content)


def save_by_renames(client, directory, content):
    client.write_file(f"{directory}/~WRD0001.tmp", content)
    client.rename(f"{directory}/rooms.csv", f"{directory}/~WRL0002.tmp")
    client.rename(f"{directory}/~WRD0001.tmp", f"{directory}/rooms.csv")
    client.delete(f"{directory}/~WRL0002.tmp")


def check_save(cluster, save):
    alice, observer, bob = cluster.connect(0, "alice"), cluster.connect(0, "carol"), cluster.connect(1, "bob")
    directory, newer = save.__name__, TABLE.replace(b"room 791900\n", EDIT)
    path = f"{directory}/rooms.csv"
    bob.make_directory(directory)
    bob.write_file(path, TABLE)
    wait_until(lambda: alice.read_file(path) == TABLE)
    bob.write_file(path, newer)
    wait_until(lambda: observer.read_file(path) == newer)
    if not IS_CONTROL:
        alice.with_handle(path, lambda handle: alice.write(handle, b"1000,appended\n", len(newer)), READ_WRITE)
    cluster.drain_sites()
    save(alice, directory, TABLE.replace(b"room 7919\n", b"edited by alice\n"))
    cluster.drain_sites()
    names = alice.list_directory(directory)
    check(any(EDIT in alice.read_file(f"{directory}/{name}") for name in names), f"after {directory}, a listed file has Bob's edit: {names}")


def run(cluster):
    for save in (save_by_delete, save_by_renames):
        check_save(cluster, save)
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run, "--no-delay")
