#!/usr/bin/python3
"""pairs4-2: a file is archived, a new one is saved at its name, and the archived one is closed to bob. A cut-off office has closed the original to admin.

The new file may get that racing revocation, but not the one of bob. --control leaves out the racing one.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["current"])
    everyone = allow_users("alice", "bob", "carol", "admin")
    alice.set_acl("current/fees.docx", everyone)
    cluster.drain_sites()
    wait_until(lambda: get_user_sid("admin") in carol.get_acl("current/fees.docx"))
    cluster.apply_fault("partition", "site01", "site02")
    if not IS_CONTROL:
        carol.set_acl("current/fees.docx", allow_users("alice", "bob", "carol"))
    alice.make_directory("archive", allow_users("alice", "bob", "carol", flags=3))
    alice.rename("current/fees.docx", "archive/fees 2026.docx")
    alice.write_file("current/~WRD0001.tmp", make_content("new fees", 4000), everyone)
    alice.rename("current/~WRD0001.tmp", "current/fees.docx")
    alice.set_acl("archive/fees 2026.docx", allow_users("alice", "carol", "admin"))
    for site_index in 1, 0:
        cluster.apply_fault("heal", f"site0{site_index + 1}")
        drain_site(cluster, site_index)
    cluster.drain_sites()
    bob = cluster.connect(1, "bob")
    require(is_denied(try_call(bob.read_file, "archive/fees 2026.docx")), "bob cannot read the archived file")
    check_equal(get_label(try_call(bob.read_file, "current/fees.docx")), "new fees", "bob reads the new file")


run_scenario(run)
