#!/usr/bin/python3
"""Two offices set different extended attributes of a file, or write one stream of a directory.

One attribute is lost, and the earlier write of the stream replaces the later. --control has no partition.
"""
from conflict_harness import *

FULL_EA_INFORMATION, READ_AND_WRITE_EA = 15, 0x18


def set_extended_attribute(client, path, name):
    buffer = struct.pack("<IBBH", 0, 0, len(name), 1) + name + b"\0" + b"1"
    client.call_with_handle(path, lambda handle: client.set_info(handle, FULL_EA_INFORMATION, buffer), access=READ_AND_WRITE_EA)


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file("project/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("project")
    if not IS_CONTROL:
        cluster.apply_fault("partition", 1)
    set_extended_attribute(bob, "project/plan.dwg", b"CHECKED")
    bob.write_file("project:comment", b"earlier")
    if IS_CONTROL:
        cluster.wait_for_convergence("project")
    time.sleep(1)
    set_extended_attribute(alice, "project/plan.dwg", b"APPROVED")
    alice.write_file("project:comment", b"later")
    require(cluster.drain_site(0), "site index 0 drains")
    if not IS_CONTROL:
        cluster.apply_fault("heal", 1)
    cluster.wait_for_convergence("project")
    attributes = alice.call_with_handle("project/plan.dwg", lambda handle: alice.query_info(handle, FULL_EA_INFORMATION))
    check(b"CHECKED" in attributes and b"APPROVED" in attributes, "the file has both extended attributes", attributes)
    comment = alice.read_file("project:comment")
    check(comment == b"later", "the directory's stream has the later write", comment)


run_scenario(run_case, "--sites", "2")
