#!/usr/bin/python3
"""core3-4: an office is cut off between the two puts of a rename and revokes a right, which misses a racing save at the old name (A12, A13).

--control: the office is cut off before the rename.
"""
from revocation_harness import *


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["fees"])
    if IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    alice.write_file("fees/scratch.tmp", b"x")  # A recent temporary file delays the second put by 12 s instead of 2 s.
    alice.delete("fees/scratch.tmp")
    alice.rename("fees/fees.docx", "fees/confidential.docx")
    if not IS_CONTROL:
        require(wait_until(lambda: "confidential.docx" in carol.list_directory("fees")), "the new name reaches site02")
        cluster.apply_fault("partition", "site01")
    require("fees.docx" in carol.list_directory("fees"), "site02 still has the old name")
    carol.write_file("fees/fees.docx", make_content("carol's edit", 4100))
    drain_site(cluster, 1)
    alice.set_acl("fees/confidential.docx", WITHOUT_BOB)
    cluster.apply_fault("heal", "site01")
    check_revocation(cluster, ["fees"])


run_scenario(run_test)
