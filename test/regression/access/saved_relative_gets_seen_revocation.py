#!/usr/bin/python3
"""journal-25: a user restricts a document, and leaves alone its conflict copy, which their office shows. A cut-off office renames that copy meanwhile.

The copy must keep its ACL. --control stores the rename first.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["project"])
    cluster.apply_fault("partition", "site02")
    alice.write_file("project/fees.docx", make_content("alice"))
    carol.write_file("project/fees.docx", make_content("carol"))
    drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    wait_until(lambda: len(alice.list_directory("project")) == len(carol.list_directory("project")) == 2)
    copy_name = next(name for name in carol.list_directory("project") if "conflict" in name)
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site02")
    carol.rename(f"project/{copy_name}", "project/public.docx")
    if IS_CONTROL:
        cluster.drain_sites()
        wait_until(lambda: alice.read_file("project/public.docx"))
    alice.set_acl("project/fees.docx", WITHOUT_BOB)
    drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    result = try_call(cluster.connect(1, "bob").read_file, "project/public.docx")
    check(isinstance(result, bytes), "bob reads the renamed copy", get_label(result))


run_scenario(run)
