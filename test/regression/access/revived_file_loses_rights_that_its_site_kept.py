#!/usr/bin/python3
"""rights4-4: one office's delete of a file is stored. A cut-off office, which still has the file, removes carol from its project.

It has first moved the file to another project, or edits it and gives carol an entry of her own.
carol must still read the file after it has come back. --control omits the deletes.
"""
from accesslib import FULL, IS_CONTROL, allow_users, check, encode_ace, encode_descriptor, make_content, require, run_scenario, try_call, wait_until
from revocation_harness import drain_site

INHERITED_ACE, AUTO_INHERITED_DACL = 0x10, 0x8404
SURVIVING_PATHS = ["active/fees.xlsx", "shared/fees.xlsx"]


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "carol")
    for project in "closed", "active", "shared":
        bob.make_directory(project, allow_users("alice", "bob", "carol", flags=3))
    for project in "closed", "shared":
        bob.write_file(f"{project}/fees.xlsx", make_content("fees"))
    cluster.drain_sites()
    for project in "closed", "shared":
        require(wait_until(lambda project=project: alice.read_file(f"{project}/fees.xlsx"), 60), f"alice reads {project}/fees.xlsx")
    cluster.apply_fault("partition", "site02")
    if not IS_CONTROL:
        alice.delete("closed/fees.xlsx")
        alice.delete("shared/fees.xlsx")
    drain_site(cluster, 0)

    bob.rename("closed/fees.xlsx", "active/fees.xlsx")
    bob.set_acl("closed", allow_users("alice", "bob", flags=3))
    bob.write_file("shared/fees.xlsx", bob.read_file("shared/fees.xlsx") + b"edited")
    bob.set_acl("shared", allow_users("alice", "bob", flags=3))
    entries = [encode_ace("carol"), encode_ace("alice", FULL, INHERITED_ACE), encode_ace("bob", FULL, INHERITED_ACE)]
    bob.set_acl("shared/fees.xlsx", encode_descriptor(entries, AUTO_INHERITED_DACL))
    for path in SURVIVING_PATHS:
        require(isinstance(try_call(carol.read_file, path), bytes), f"carol reads {path} before site02 reconnects")

    cluster.apply_fault("heal", "site02")
    cluster.drain_sites(3)
    cluster.drain_sites(3)
    for path in SURVIVING_PATHS:
        require(wait_until(lambda path=path: alice.read_file(path), 60), f"alice reads {path}")
        result = try_call(carol.read_file, path)
        check(isinstance(result, bytes), f"carol still reads {path}", repr(result)[:32])


run_scenario(run_test, "--no-delay")
