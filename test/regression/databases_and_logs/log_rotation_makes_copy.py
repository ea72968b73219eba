#!/usr/bin/python3
"""core4-1: the rotation of a log that two offices append to in turn makes a conflict copy of the rotated file (C36).

--control: the rotating device reads the log before it appends.
"""
from pairlib import *

ROTATED_NAMES = ["app.log.1", "app-2027-01.log", "archive/app.log"]


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")

    def append_row(client, path, row):
        def write_row(handle):
            size = client.query_metadata(handle).size
            client.write(handle, row, size)
            return size + len(row)
        size = client.with_handle(path, write_row, access=READ_WRITE, disposition=OPEN_IF)
        require(wait_until(lambda: ana.get_metadata(path).size == bob.get_metadata(path).size == size), f"{path} has {size} bytes at both sites")

    for index, rotated_name in enumerate(ROTATED_NAMES):
        directory = f"logs{index}"
        path = f"{directory}/app.log"
        bob.make_directory(directory)
        bob.make_directory(f"{directory}/archive")
        append_row(bob, path, b"first row\n")
        append_row(ana, path, b"second row\n")
        if IS_CONTROL:
            bob.read_file(path)
        append_row(bob, path, b"third row\n")
        bob.rename(path, f"{directory}/{rotated_name}")
        append_row(bob, path, b"new log\n")
        drain_gateway(paris)
        names = set(bob.read_tree(directory))
        check(names == {"app.log", "archive/", rotated_name}, f"the rotation to {rotated_name} makes no copy", sorted(names))


run_scenario(run_test)
