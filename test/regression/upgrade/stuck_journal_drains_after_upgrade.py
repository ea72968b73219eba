#!/usr/bin/python3
"""A gateway whose uploads have deadlocked under the release of format 2 stores them once it is upgraded (B2). Needs SITEFS_FORMAT_2_BIN.

--control: the other site does not tag the file, so nothing deadlocks.
"""
import operator_harness
from operator_harness import *

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_2_BIN"])


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("plan.dwg", make_content("v1"))
    cluster.drain(0)
    cluster.apply_fault("partition", "site01")
    alice.rename("plan.dwg", "final.dwg")
    alice.rename("final.dwg", "plan.dwg")
    alice.write_file("plan.dwg:comment", b"checked")
    alice.rename("plan.dwg", "final.dwg")
    if not IS_CONTROL:
        bob.write_file("plan.dwg:tags", b"red")
    cluster.drain(1)
    cluster.apply_fault("heal", "site01")
    time.sleep(8)
    alice.write_file("unrelated.txt", make_content("unrelated"))
    is_stuck = cluster.run_command(0, "drain", "--timeout", "15s").returncode != 0
    if is_stuck == IS_CONTROL:
        raise RuntimeError(f"is_stuck is {is_stuck} under the old release")
    cluster.upgrade_together("site01", "site02")
    bob.reconnect()
    alice.reconnect()
    check_equal(cluster.run_command(0, "drain", "--timeout", "40s").returncode, 0, "the upgraded gateway drains")
    check(wait_until(lambda: bob.exists("unrelated.txt") and alice.read_tree() == bob.read_tree()), "both sites show one tree", get_labels(bob.read_tree()))
    check_equal(bob.read_label("final.dwg"), "v1", "the renamed file has its content")


run_scenario(run_test, "--sites", "2", old_nodes=["init", "site01", "site02"])
