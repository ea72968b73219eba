#!/usr/bin/python3
"""operator9-6 (rights-2): in an outage, a file is renamed and saved with a backup, and the backup is made private. The document then closes too.

docs/access-control.md: "A revocation on a conflict copy or a backup does not reach the original." --control leaves the backup's ACL alone.
"""
from accesslib import IS_CONTROL, allow_users, check, is_denied, make_content, require, run_scenario, try_call

FILE_COUNT = 60


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    directories = [f"project{index}" for index in range(FILE_COUNT)]

    def list_closed_documents():
        return [directory for directory in directories if is_denied(try_call(bob.read_file, f"{directory}/plan.dwg"))]

    for directory in directories:
        alice.make_directory(directory, allow_users("alice", "bob", flags=3))
        alice.write_file(f"{directory}/draft.dwg", make_content("original"))
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    for directory in directories:
        alice.rename(f"{directory}/draft.dwg", f"{directory}/plan.dwg")
        alice.rename(f"{directory}/plan.dwg", f"{directory}/plan.bak")
        alice.write_file(f"{directory}/plan.dwg", make_content("edited"))
        if not IS_CONTROL:
            alice.set_acl(f"{directory}/plan.bak", allow_users("alice"))
    require(not list_closed_documents(), "bob reads the documents before they are stored")
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    check(not list_closed_documents(), "bob still reads the documents", f"{len(list_closed_documents())} closed")


run_scenario(run_test, site_count=1)
