#!/usr/bin/python3
"""core4-3: a file's only editor gets a conflict copy for a save that withdraws an edit of earlier saves and makes another (C36).

The device has read the file twice before the first save, as for a preview. --control: it has read the file once.
"""
from pairlib import *

PATH = "rooms.txt"


def make_rows(edited_index=None, label=""):
    return b"".join(f"{index} {random.Random(label if index == edited_index else index).randbytes(24).hex()}\n".encode() for index in range(200))


def run_test(cluster):
    london = cluster.start_single("london")
    london.connect("ana").write_file(PATH, make_rows())
    bob = london.connect("bob")
    for _ in range(1 if IS_CONTROL else 2):
        bob.read_file(PATH)
    for save_index in range(20):
        bob.write_file(PATH, make_rows(20, f"edit {save_index}"))
    bob.write_file(PATH, make_rows(150, "last edit"))
    drain_gateway(london)
    names = list(bob.list_directory())
    check(names == [PATH], "the only editor gets no copy", names)


run_scenario(run_test)
