#!/usr/bin/python3
"""core3-5: after a racing delete, a save's temporary file returns as a conflict copy, without the document's ACL (A13, A15, C36).

--control: the document is not deleted.
"""
from revocation_harness import *


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["contracts"])
    cluster.apply_fault("partition", "site01")
    alice.set_acl("contracts/fees.docx", WITHOUT_BOB)
    for label in "alice's first edit", "alice's second edit":
        save_by_temporary_file(alice, "contracts", "fees.docx", label)
        time.sleep(3)
    if not IS_CONTROL:
        carol.delete("contracts/fees.docx")
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    check_revocation(cluster, ["contracts"])


run_scenario(run_test)
