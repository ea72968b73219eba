#!/usr/bin/python3
"""operator11-4: a save by delete and create that df049876 accepted, and that is unstored at the upgrade, misses a racing revocation.

Needs SITEFS_FORMAT_4_BIN. --control: the save overwrites the file.
"""
import os

import operator_harness
from operator_harness import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_4_BIN"])
NODES = ["sequencer1", "sequencer2", "site01", "site02"]


def run_test(cluster):
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    alice.write_file("fees.docx", make_content("original"))
    cluster.drain(0)
    require(wait_until(lambda: carol.read_file("fees.docx"), 60), "carol reads fees.docx")
    cluster.apply_fault("partition", "site02")
    alice.set_acl("fees.docx", ["admin", "alice", "carol"])
    cluster.drain(0)
    if not IS_CONTROL:
        carol.delete("fees.docx")
    carol.write_file("fees.docx", make_content("racing"))

    cluster.apply_fault("kill", *NODES)
    for node in NODES:
        cluster.select_release(node, False)
    cluster.apply_fault("heal", "site02")
    cluster.apply_fault("start", *NODES)
    cluster.drain(1, 0, delay=2)
    alice = cluster.connect(0, "alice")
    require(wait_until(lambda: alice.read_label("fees.docx") == "racing", 60), "alice reads the save of carol")
    cluster.drain()
    check_equal(cluster.connect(0, "bob").read_label("fees.docx"), "STATUS_ACCESS_DENIED", "bob cannot read fees.docx")


run_scenario(run_test, "--sites", "2", "--no-delay", old_nodes=["init", *NODES])
