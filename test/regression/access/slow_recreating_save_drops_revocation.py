#!/usr/bin/python3
"""rights-2: a save by delete and create keeps a cut-off office's revocation on the file.

"late": the revocation arrives after the delete is stored, and before the new file is closed. "own": the file has an ACL of its own, which the
application sets on the new file after closing it. --control saves by temporary file.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["late", "own"])
    alice.set_acl("own/fees.docx", allow_users("alice", "bob", "carol", "admin"))
    cluster.drain_sites()
    wait_until(lambda: get_user_sid("admin") in carol.get_acl("own/fees.docx"))
    cluster.apply_fault("partition", "site01")
    alice.set_acl("late/fees.docx", WITHOUT_BOB)
    alice.set_acl("own/fees.docx", allow_users("alice", "carol", "admin"))
    alice.write_file("marker", b"marker")
    descriptor = carol.get_acl("own/fees.docx")
    if IS_CONTROL:
        save_by_temporary_file(carol, "own", "fees.docx", "carol", allow_users("alice", "bob", "carol", "admin"))
        save_by_temporary_file(carol, "late", "fees.docx", "carol")
    else:
        carol.delete("own/fees.docx")
        carol.write_file("own/fees.docx", make_content("carol"))
        carol.set_acl("own/fees.docx", descriptor)
        carol.delete("late/fees.docx")
        handle = carol.open("late/fees.docx", READ_WRITE, CREATE)
        carol.write(handle, make_content("carol"))
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    drain_site(cluster, 0)
    wait_until(lambda: carol.read_file("marker"))
    time.sleep(2)
    if not IS_CONTROL:
        carol.close(handle)
    check_revocation(cluster, ["late", "own"])
    for directory in "late", "own":
        check_equal(get_label(try_call(carol.read_file, f"{directory}/fees.docx")), "carol", f"{directory}: carol reads her save")


run_scenario(run)
