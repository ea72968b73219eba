#!/usr/bin/python3
"""Two offices make one directory while a third makes its look-alike, and the two are not merged (C23, S10).

--control: bob's directory has an unrelated name.
"""
from operator_harness import *

SHARED_NAME, BOB_NAME = "\u00b5", "other" if IS_CONTROL else "\u03bc"


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(2, "carol")
    cluster.apply_fault("partition", "site01", "site03")
    bob.make_directory(BOB_NAME)
    for client, name in (alice, "alice.txt"), (carol, "carol.txt"):
        client.make_directory(SHARED_NAME)
        client.write_file(f"{SHARED_NAME}/{name}", make_content(name))
    cluster.drain(1)
    for index, site in (0, "site01"), (2, "site03"):
        cluster.apply_fault("heal", site)
        cluster.drain(index, delay=2)
    paths = sorted(carol.read_tree())
    check({f"{SHARED_NAME}/alice.txt", f"{SHARED_NAME}/carol.txt"} <= set(paths), "one directory has both offices' files", ascii(paths))


run_scenario(run_test, "--no-delay")
