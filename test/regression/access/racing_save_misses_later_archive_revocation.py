#!/usr/bin/python3
"""pairs5-1 (A13, A14): a cut-off office's edit of a document misses its revocation if a temporary file that took the old name is stored first.

--control: no new file is saved at the old name.
"""

from accesslib import *

from revocation_harness import WITHOUT_BOB, drain_site, prepare_directories, save_by_temporary_file

DIRECTORIES = ["tower"]


def run_test(cluster):
    alice, carol = prepare_directories(cluster, DIRECTORIES)
    cluster.apply_fault("partition", "site02")
    for directory in DIRECTORIES:
        alice.rename(f"{directory}/fees.docx", f"{directory}/fees 2026.docx")
        if not IS_CONTROL:
            alice.write_file(f"{directory}/~WRD0001.tmp", make_content("new", 4000))
            alice.rename(f"{directory}/~WRD0001.tmp", f"{directory}/fees.docx")
        drain_site(cluster, 0)
        alice.set_acl(f"{directory}/fees 2026.docx", WITHOUT_BOB)
        drain_site(cluster, 0)
        save_by_temporary_file(carol, directory, "fees.docx", "edited")
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for directory in DIRECTORIES:
        labels = {name: get_label(try_call(bob.read_file, f"{directory}/{name}")) for name in bob.list_directory(directory)}
        check(not {"original", "edited"} & set(labels.values()), f"{directory}: bob can read no version of the restricted document; actual: {labels}")


run_scenario(run_test)
