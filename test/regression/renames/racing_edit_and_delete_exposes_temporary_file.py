#!/usr/bin/python3
"""pairs4-3: after a racing edit and delete, a save's temporary file returns without the document's ACL (A13, A15, C36).

--control: the other office does not delete the document.
"""
from revocation_harness import *


def run_test(cluster):
    directories = ["kept", "renamed", "renamed remotely"]
    alice, carol = prepare_directories(cluster, directories)
    cluster.apply_fault("partition", "site01")
    for directory in directories:
        alice.set_acl(f"{directory}/fees.docx", WITHOUT_BOB)
    for label in "alice's first edit", "alice's second edit":
        for directory in directories:
            save_by_temporary_file(alice, directory, "fees.docx", label)
        time.sleep(3)
    alice.rename("renamed/fees.docx", "renamed/final.docx")
    for directory in directories:
        carol.write_file(f"{directory}/fees.docx", make_content("carol's edit", 4100))
    drain_site(cluster, 1)
    if not IS_CONTROL:
        carol.delete("kept/fees.docx")
        carol.delete("renamed/fees.docx")
        carol.rename("renamed remotely/fees.docx", "renamed remotely/final.docx")
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    check_revocation(cluster, directories)


run_scenario(run_test)
