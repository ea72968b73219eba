#!/usr/bin/python3
"""notices-1: one user opens a document and saves it, several times, with content that shows no origin. Nothing must be listed.

--control saves once.
"""
from operator_harness import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    alice = cluster.connect(0)
    alice.write_file("plan.dwg", make_content("first"))
    for index in range(1 if IS_CONTROL else 4):
        cluster.drain()
        alice.read_file("plan.dwg")
        alice.write_file("plan.tmp", make_content(f"save {index}"))
        alice.rename("plan.tmp", "plan.dwg", True)
    cluster.drain()
    check_equal(cluster.query_json(0, "conflicts", "--auxiliary") or [], [], "the auxiliary notices")


run_scenario(run_test, "--sites", "1", "--no-delay")
