#!/usr/bin/python3
"""pairs4-2: a restriction of a file whose rename is unstored also lands on the file that was then saved at its old name.

--control: the rename is stored before the restriction.
"""
from revocation_harness import *

ARCHIVE_PATHS = {"renamed": "renamed/fees 2026.docx", "moved": "archive/fees 2026.docx"}


def run_test(cluster):
    alice, _ = prepare_directories(cluster, [*ARCHIVE_PATHS, "archive"])
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    for directory, archive_path in ARCHIVE_PATHS.items():
        alice.rename(f"{directory}/fees.docx", archive_path)
        alice.write_file(f"{directory}/~WRD0001.tmp", make_content("new fees", 4000))
        alice.rename(f"{directory}/~WRD0001.tmp", f"{directory}/fees.docx")
        if IS_CONTROL:
            drain_site(cluster, 0)
        time.sleep(2)  # The put of the rename begins. Otherwise see archive_restriction_in_backlog_lands_on_document.py.
        alice.set_acl(archive_path, WITHOUT_BOB)
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for directory, archive_path in ARCHIVE_PATHS.items():
        check(is_denied(try_call(bob.read_file, archive_path)), f"bob cannot read {archive_path}")
        result = try_call(bob.read_file, f"{directory}/fees.docx")
        check(not is_denied(result), f"bob can read {directory}/fees.docx; actual: {get_label(result)}")


run_scenario(run_test)
