#!/usr/bin/python3
"""A file is renamed and restricted. Another file that is renamed to its old name gets that restriction once it is stored (A12).

--control: the other file gets a name that was never used.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.write_file("fees.xlsx", make_content("old fees"))
    cluster.drain()
    alice.rename("fees.xlsx", "confidential.xlsx")
    cluster.drain()
    alice.set_acl("confidential.xlsx", ["admin", "alice"])
    cluster.drain()
    path = "rates.xlsx" if IS_CONTROL else "fees.xlsx"
    cluster.apply_fault("partition", "site01")  # The other file must be unstored when it is renamed.
    alice.write_file("public.xlsx", make_content("public"))
    alice.rename("public.xlsx", path)
    cluster.apply_fault("heal", "site01")
    cluster.drain()
    check_equal(bob.read_label("confidential.xlsx"), "STATUS_ACCESS_DENIED", "bob cannot read the restricted file")
    check_equal(bob.read_label(path), "public", "bob can read the other file")


run_scenario(run_test, "--no-delay", "--sites", "1")
