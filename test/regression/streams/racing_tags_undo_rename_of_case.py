#!/usr/bin/python3
"""One office tags a file and changes the case of its name while another writes a second tag. The rename is undone (C20, C21).

--control: the second office writes no tag.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("plan.dwg", make_content("plan"))
    if not wait_until(lambda: bob.read_file("plan.dwg")):
        raise RuntimeError("plan.dwg did not reach site02")
    cluster.apply_fault("partition", "site01")
    alice.write_file("plan.dwg:first", b"first")
    alice.rename("plan.dwg", "PLAN.dwg")
    if not IS_CONTROL:
        bob.write_file("plan.dwg:second", b"second")
    cluster.drain(1)
    cluster.apply_fault("heal", "site01")
    cluster.drain(delay=2)
    check_equal(list(alice.list_directory()), ["PLAN.dwg"], "the file keeps its new name")


run_scenario(run_test, "--no-delay", "--sites", "2")
