#!/usr/bin/python3
"""resolve-1: a user deletes or renames the original of a conflict, and at once creates an unrelated file under its name.

`conflicts resolve --keep copy` must not replace that file. With --control another user creates it.
"""
from operator_harness import *

NAMES = ["renamed.dwg", "deleted.dwg"]


def run(cluster):
    alice, bob, carol = cluster.connect(0), cluster.connect(1, "bob"), cluster.connect(0, "carol")
    for name in NAMES:
        alice.write_file(name, make_content("base"))
    cluster.drain()
    bob.read_tree()
    cluster.apply_fault("partition", "site02")
    for name in NAMES:
        bob.write_file(name, make_content("copy"))
        alice.write_file(name, make_content("original"))
    cluster.apply_fault("heal", "site02")
    cluster.drain(delay=2)
    require(wait_until(lambda: len(cluster.query_json(0, "conflicts") or []) == len(NAMES), 60), "both conflicts are listed")
    alice.read_tree()
    start_time = time.monotonic()
    alice.rename("renamed.dwg", "archive 2026.dwg")
    alice.delete("deleted.dwg")
    for name in NAMES:
        (carol if IS_CONTROL else alice).write_file(name, make_content("unrelated"))
    require(time.monotonic() - start_time < 15, "the names are reused within 15 s")
    cluster.drain()
    for line in cluster.run_command(0, "conflicts").stdout.splitlines():
        if "  conflict copy  " in line:
            cluster.run_command(0, "conflicts", "resolve", line.split()[0], "--keep", "copy")
    labels = get_labels(alice.read_tree())
    for name in NAMES:
        check(labels.get(name) == "unrelated", f"the unrelated {name} stays", labels)


run_scenario(run, "--no-delay", "--sites", "2")
