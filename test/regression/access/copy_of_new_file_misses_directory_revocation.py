#!/usr/bin/python3
"""rights3-6 (rights-7): a cut-off office revokes access to a directory, in which another office creates a file and makes a conflict copy of it.

The file loses the revoked user, and so must its copy. --control makes no copy.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["tender"])
    colleague = cluster.connect(1, "alice")
    alice.delete("tender/fees.docx")
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    alice.set_acl("tender", allow_users("alice", "carol", flags=3))
    carol.write_file("tender/bid.docx", make_content("first"))
    drain_site(cluster, 1)
    for client in carol, colleague:
        client.read_file("tender/bid.docx")
    colleague.write_file("tender/bid.docx", make_content("by the colleague"))
    drain_site(cluster, 1)
    if not IS_CONTROL:
        carol.write_file("tender/bid.docx", make_content("by carol"))
        require(len(carol.list_directory("tender")) == 2, "the stale save makes a conflict copy")
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for name in alice.list_directory("tender"):
        result = try_call(bob.read_file, f"tender/{name}")
        check(is_denied(result), f"bob cannot read {name}", get_label(result))


run_scenario(run, "--no-delay")
