#!/usr/bin/python3
"""pairs4-2: a restriction that shares a put with its file's rename also lands on the file that was saved at the old name.

--control: the rename is stored before the restriction.
"""
from revocation_harness import *


def run_test(cluster):
    alice, _ = prepare_directories(cluster, ["current"])
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    alice.make_directory("archive", allow_users("alice", "bob", "carol", flags=3))  # The rename waits for it.
    alice.rename("current/fees.docx", "archive/fees 2026.docx")
    alice.write_file("current/~WRD0001.tmp", make_content("new fees", 4000))
    alice.rename("current/~WRD0001.tmp", "current/fees.docx")
    if IS_CONTROL:
        drain_site(cluster, 0)
    alice.set_acl("archive/fees 2026.docx", WITHOUT_BOB)
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    require(is_denied(try_call(bob.read_file, "archive/fees 2026.docx")), "bob cannot read archive/fees 2026.docx")
    result = try_call(bob.read_file, "current/fees.docx")
    check(not is_denied(result), f"bob can read current/fees.docx; actual: {get_label(result)}")


run_scenario(run_test)
