#!/usr/bin/python3
"""rights-2: a save deletes a file with an ACL of its own, creates it, and sets that ACL again. It must keep a cut-off office's revocation.

--control saves by temporary file.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["own"])
    alice.set_acl("own/fees.docx", allow_users("alice", "bob", "carol", "admin"))
    cluster.drain_sites()
    wait_until(lambda: get_user_sid("admin") in carol.get_acl("own/fees.docx"))
    cluster.apply_fault("partition", "site01")
    alice.set_acl("own/fees.docx", allow_users("alice", "carol", "admin"))
    alice.write_file("marker", b"marker")
    descriptor = carol.get_acl("own/fees.docx")
    if IS_CONTROL:
        save_by_temporary_file(carol, "own", "fees.docx", "carol", allow_users("alice", "bob", "carol", "admin"))
    else:
        carol.delete("own/fees.docx")
        carol.write_file("own/fees.docx", make_content("carol"))
        carol.set_acl("own/fees.docx", descriptor)
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    drain_site(cluster, 0)
    wait_until(lambda: carol.read_file("marker"))
    time.sleep(2)
    check_revocation(cluster, ["own"])
    check_equal(get_label(try_call(carol.read_file, "own/fees.docx")), "carol", "carol reads her save")


run_scenario(run)
