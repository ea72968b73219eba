#!/usr/bin/python3
"""manual-1 (A8): a cut-off office restricts a file that is renamed meanwhile. Another file that is renamed to its old name gets that restriction.

--control: the other file gets a name that was never used.
"""
from client_harness import require
from operator_harness import IS_CONTROL, check_equal, make_content, run_scenario, wait_until


def run_test(cluster):
    alice, bob, admin = cluster.connect(0, "alice"), cluster.connect(0, "bob"), cluster.connect(1, "admin")
    alice.write_file("fees.xlsx", make_content("old fees"))
    cluster.drain()
    require(wait_until(lambda: admin.read_label("fees.xlsx") == "old fees"), "the file reaches site02")
    cluster.apply_fault("partition", "site02")
    admin.set_acl("fees.xlsx", ["admin", "alice"])
    path = "rates.xlsx" if IS_CONTROL else "fees.xlsx"
    cluster.apply_fault("partition", "site01")  # The other file must be unstored when it is renamed.
    alice.rename("fees.xlsx", "confidential.xlsx")
    alice.write_file("public.xlsx", make_content("public"))
    alice.rename("public.xlsx", path)
    cluster.apply_fault("heal", "site01")
    cluster.drain(0)
    cluster.apply_fault("heal", "site02")
    cluster.drain()
    require(wait_until(lambda: bob.read_label("confidential.xlsx") == "STATUS_ACCESS_DENIED"), "the restriction reaches the renamed file")
    cluster.drain()
    check_equal(bob.read_label(path), "public", "bob can read the other file")


run_scenario(run_test, "--no-delay", "--sites", "2")
