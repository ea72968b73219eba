#!/usr/bin/python3
"""links3-4 (A12): a file is renamed, and another office restricts it. A new file that is renamed to its old name within a minute gets that restriction.

--control: the renaming office makes the restriction.
"""
from client_harness import require
from operator_harness import IS_CONTROL, check_equal, make_content, run_scenario, wait_until


def run_test(cluster):
    alice, bob, admin = cluster.connect(0, "alice"), cluster.connect(0, "bob"), cluster.connect(0 if IS_CONTROL else 1, "admin")
    alice.write_file("fees.xlsx", make_content("old fees"))
    cluster.drain()
    alice.rename("fees.xlsx", "confidential.xlsx")
    cluster.drain()
    require(wait_until(lambda: admin.exists("confidential.xlsx")), "admin sees the new name")
    admin.set_acl("confidential.xlsx", ["admin", "alice"])
    cluster.drain()
    require(wait_until(lambda: bob.read_label("confidential.xlsx") == "STATUS_ACCESS_DENIED"), "the restriction reaches site01")
    cluster.apply_fault("partition", "site01")  # The new file must be unstored when it is renamed.
    alice.write_file("public.xlsx", make_content("public"))
    alice.rename("public.xlsx", "fees.xlsx")
    cluster.apply_fault("heal", "site01")
    cluster.drain()
    check_equal(bob.read_label("fees.xlsx"), "public", "bob can read the new file")


run_scenario(run_test, "--no-delay", "--sites", "2")
