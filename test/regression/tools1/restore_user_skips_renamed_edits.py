#!/usr/bin/python3
"""O25, O26. `restore --user` must undo one user's swaps, rotations and saves by rename within the restored directory.

--control: the user only overwrites the files.
"""
from operator_harness import *


def run_test(cluster):
    alice, mallory = cluster.connect(0, "alice"), cluster.connect(0, "mallory")
    for directory in "p", "p/sub", "p/old":
        alice.make_directory(directory)
    for name in "a", "b", "c", "d", "e", "f", "g", "sub/h", "i", "old/j":
        alice.write_file(f"p/{name}.dwg", make_content(name))
        mallory.read_file(f"p/{name}.dwg")
    cluster.drain()
    expected = get_labels(alice.read_tree())
    restore_time = mark_time()
    mallory.write_file("p/c.dwg", make_content("bad c"))
    mallory.write_file("p/e.dwg", make_content("bad e"))
    if not IS_CONTROL:
        for source, destination in ("a", "x"), ("b", "a"), ("x", "b"), ("c", "d"), ("e", "y"), ("y", "e"), ("sub/h", "g"), ("old/j", "i"):
            mallory.rename(f"p/{source}.dwg", f"p/{destination}.dwg", replace=True)
            cluster.drain(delay=0.1)
        mallory.delete("p/sub")
        mallory.delete("p/old")
        cluster.drain(delay=0.1)
        mallory.make_directory("p/old")
    cluster.drain()
    cluster.run_command(0, "restore", "p", "--at", restore_time, "--user", "mallory")
    check_equal(get_labels(alice.read_tree()), expected, "the restored files")


run_scenario(run_test, "--sites", "1", "--no-delay")
