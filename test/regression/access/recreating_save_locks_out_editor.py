#!/usr/bin/python3
"""rights2-2: a user must be able to read his own acknowledged save after another office has deleted and recreated its file.

bob has an explicit entry on the file. Nobody changes an ACL while he has it open. --control saves by temporary file.
"""
from revocation_harness import *


def run(cluster):
    alice, bob, path = cluster.connect(0, "alice"), cluster.connect(1, "bob"), "project/fees.docx"
    alice.make_directory("project", allow_users("alice", flags=3))
    alice.write_file(path, make_content("original"))
    alice.set_acl(path, encode_descriptor([encode_ace("bob"), encode_ace("alice", flags=0x10)], 0x8404))
    cluster.drain_sites()
    wait_until(lambda: bob.read_file(path))
    cluster.apply_fault("partition", "site02")
    if IS_CONTROL:
        save_by_temporary_file(alice, "project", "fees.docx", "alice")
    else:
        alice.delete(path)
        alice.write_file(path, make_content("alice"))
    drain_site(cluster, 0)
    bob.write_file(path, make_content("bob"))
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    wait_until(lambda: len(alice.list_directory("project")) == 2)
    labels = {name: get_label(try_call(bob.read_file, f"project/{name}")) for name in alice.list_directory("project")}
    check("bob" in labels.values(), "bob reads his save under one of the names", labels)


run_scenario(run)
