#!/usr/bin/python3
"""core3-4: a cut-off office renames a file and revokes a right, and a racing save keeps the file at its old name without the revocation (A12, A13).

--control: the saving office is the one that is cut off.
"""
from revocation_harness import *


def run_test(cluster):
    directories = ["renamed", "renamed and deleted"]
    alice, carol = prepare_directories(cluster, directories)
    cut_index = 1 if IS_CONTROL else 0
    cluster.apply_fault("partition", f"site0{cut_index + 1}")
    for directory in directories:
        alice.rename(f"{directory}/fees.docx", f"{directory}/confidential.docx")
        alice.set_acl(f"{directory}/confidential.docx", WITHOUT_BOB)
        if directory == "renamed and deleted":
            alice.delete(f"{directory}/confidential.docx")
        carol.write_file(f"{directory}/fees.docx", make_content("carol's edit", 4100))
    drain_site(cluster, 1 - cut_index)
    cluster.apply_fault("heal", f"site0{cut_index + 1}")
    check_revocation(cluster, directories)


run_scenario(run_test)
