#!/usr/bin/python3
"""core3-3: a cut-off office moves a file and saves it by temporary file, which undoes a revocation that was stored long before (A12, A13).

--control: it saves in place.
"""
from revocation_harness import *


def run_test(cluster):
    directories = ["saved", "deleted"]
    alice, carol = prepare_directories(cluster, directories)
    cluster.apply_fault("partition", "site02")
    for directory in directories:
        alice.set_acl(f"{directory}/fees.docx", WITHOUT_BOB)
        drain_site(cluster, 0)
        carol.make_directory(f"{directory}/2027")  # The move and the save wait for this mkdir, so they share one put.
        carol.rename(f"{directory}/fees.docx", f"{directory}/2027/fees.docx")
        if IS_CONTROL:
            carol.write_file(f"{directory}/2027/fees.docx", make_content("carol's edit", 4000))
        else:
            save_by_temporary_file(carol, f"{directory}/2027", "fees.docx", "carol's edit")
        if directory == "saved":
            alice.write_file(f"{directory}/fees.docx", make_content("alice's edit", 4200))
        else:
            alice.delete(f"{directory}/fees.docx")
        drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    check_revocation(cluster, [f"{directory}/2027" for directory in directories])


run_scenario(run_test)
