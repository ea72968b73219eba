#!/usr/bin/python3
"""Two offices write one named stream, and one of them also renames the file. The earlier write gets no copy (B13, C20).

--control: nobody renames the file.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("plan.dwg", make_content("plan"))
    if not wait_until(lambda: bob.read_file("plan.dwg")):
        raise RuntimeError("plan.dwg did not reach site02")
    cluster.apply_fault("partition", "site01")
    alice.write_file("plan.dwg:notes", b"alice")
    bob.write_file("plan.dwg:notes", b"bob")
    if not IS_CONTROL:
        bob.rename("plan.dwg", "final.dwg")
    cluster.drain(1)
    cluster.apply_fault("heal", "site01")
    cluster.drain(delay=2)
    notes = {name: alice.read_label(f"{name}:notes") for name in alice.list_directory()}
    check(sorted(notes.values()) == ["alice", "bob"], "both writes survive", notes)


run_scenario(run_test, "--no-delay", "--sites", "2")
