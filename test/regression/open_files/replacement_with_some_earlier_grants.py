#!/usr/bin/python3
"""report.docx was opened to bob, carol and admin in three steps. alice renames a file for herself and carol onto it, an ACL that it
never had. That ACL is replaced, and bob reads the file (A12).

--control grants all three in one step.
"""
from accesslib import *

TEAM = ("alice", "bob", "carol", "admin")


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.write_file("report.docx", b"for the team", allow_users("alice"))
    for user_count in (4,) if IS_CONTROL else (2, 3, 4):
        alice.set_acl("report.docx", allow_users(*TEAM[:user_count]))
    cluster.drain_sites(0)
    alice.write_file("report.tmp", b"SECRET", allow_users("alice", "carol"))
    alice.rename("report.tmp", "report.docx", replace=True)
    cluster.drain_sites()
    result = try_call(bob.read_file, "report.docx")
    check(is_denied(result), f"bob cannot read the renamed file: {result!r}")


run_scenario(run_test, "--no-delay", site_count=1)
