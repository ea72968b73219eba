#!/usr/bin/python3
"""rights-7: a new file gets a racing revocation on its directory in every order.

"stored": the file is stored before a cut-off office's revocation. "open": it is created before the revocation arrives, and closed afterwards.
"changed": its own office changes the directory's ACL after the revocation was made. A file that the revoking office showed keeps its ACL,
also if it is saved meanwhile. --control leaves out the outages.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["stored", "open", "changed"])

    def revoke(directory):
        alice.set_acl(directory, allow_users("alice", "carol", flags=3))
        if IS_CONTROL:
            cluster.drain_sites()
            wait_until(lambda: get_user_sid("bob") not in carol.get_acl(directory))

    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    for directory in "stored", "open":
        revoke(directory)
    carol.write_file("stored/fees.docx", make_content("edit"))
    carol.make_directory("stored/tender")
    for path in "stored/bid.docx", "stored/tender/bid.docx", "stored/untitled.docx":
        carol.write_file(path, make_content("bid"))
    handle = carol.open("open/bid.docx", READ_WRITE, CREATE)
    carol.write(handle, make_content("bid"))
    drain_site(cluster, 1)
    carol.rename("stored/untitled.docx", "stored/renamed.docx")
    save_by_temporary_file(carol, "stored", "bid.docx", "second bid")
    drain_site(cluster, 1)
    if not IS_CONTROL:
        cluster.apply_fault("heal", "site01")
    drain_site(cluster, 0)
    wait_until(lambda: get_user_sid("bob") not in carol.get_acl("open"))
    carol.close(handle)
    drain_site(cluster, 1)

    if not IS_CONTROL:
        cluster.apply_fault("partition", "site02")
    revoke("changed")
    drain_site(cluster, 0)
    carol.set_acl("changed", allow_users("alice", "carol", "admin", *["bob"] * (not IS_CONTROL), flags=3))
    carol.write_file("changed/bid.docx", make_content("bid"))
    if not IS_CONTROL:
        cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    carol.write_file("stored/tender/later.docx", make_content("later"))
    cluster.drain_sites()
    for site_index in 0, 1:
        bob = cluster.connect(site_index, "bob")
        for path in "stored/bid.docx", "stored/renamed.docx", "stored/tender/bid.docx", "stored/tender/later.docx", "open/bid.docx", "changed/bid.docx":
            wait_until(lambda path=path: alice.read_file(path) and carol.read_file(path))
            result = try_call(bob.read_file, path)
            check(is_denied(result), f"bob cannot read {path} at site index {site_index}", get_label(result))
        check_equal(get_label(try_call(bob.read_file, "stored/fees.docx")), "edit", "bob reads the file whose ACL nobody has changed")


run_scenario(run)
