#!/usr/bin/python3
"""A delete reaches other offices after 60 s if its client has just saved a document that is named like a temporary file (B5).

--control: the document has an ordinary name.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("withdrawn.dwg", make_content("withdrawn"))
    if not wait_until(lambda: bob.exists("withdrawn.dwg")):
        raise RuntimeError("withdrawn.dwg did not reach site02")
    alice.write_file("report.txt" if IS_CONTROL else "E2024001", make_content("document"))
    alice.delete("withdrawn.dwg")
    check(wait_until(lambda: not bob.exists("withdrawn.dwg"), 30), "the delete reaches site02 within 30 s")


run_scenario(run_test, "--no-delay", "--sites", "2")
