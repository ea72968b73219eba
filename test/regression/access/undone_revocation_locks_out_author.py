#!/usr/bin/python3
"""rights3-2: a cut-off office removes the entries of a directory and adds them again, as `icacls /inheritance:r` and `/grant` do.

The directory ends with the ACL that it had, so a file that another office has created meanwhile must stay readable. --control leaves out both changes.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["tender"])
    cluster.apply_fault("partition", "site01")
    carol.make_directory("tender/drawings")
    for path in "tender/bid.docx", "tender/drawings/plan.dwg":
        carol.write_file(path, make_content("new"))
    drain_site(cluster, 1)
    if not IS_CONTROL:
        alice.set_acl("tender", allow_users("alice", flags=3))
        alice.set_acl("tender", allow_users("alice", "bob", "carol", flags=3))
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    cluster.drain_sites(3)
    print(format_descriptor(alice.get_acl("tender")), cluster.run_command(0, "conflicts").stdout)
    for site_index in 0, 1:
        for user in "bob", "carol":
            client = cluster.connect(site_index, user)
            for path in "tender/bid.docx", "tender/drawings/plan.dwg":
                check_equal(get_label(try_call(client.read_file, path)), "new", f"{user} reads {path} at site index {site_index}")


run_scenario(run)
