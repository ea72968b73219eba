#!/usr/bin/python3
"""lead-8: one office closes a document to bob, and deletes a temporary file with its next content that another office has left.

That file returns as a conflict copy, which bob must not read. --control reads it before the delete, so that it stays deleted.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["project"])
    path = "project/~WRD0001.tmp"
    carol.write_file(path, make_content("next content"), allow_users("alice", "bob", "carol"))
    drain_site(cluster, 1)
    wait_until(lambda: len(alice.list_directory("project")) == 2)
    alice.set_acl("project/fees.docx", WITHOUT_BOB)
    if IS_CONTROL:
        alice.read_file(path)
    alice.delete(path)
    check_revocation(cluster, ["project"])


run_scenario(run)
