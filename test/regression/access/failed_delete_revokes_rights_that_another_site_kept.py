#!/usr/bin/python3
"""rights4-1: a cut-off office deletes a file and changes no ACL. Another office, which still has the file, removes carol from its project.

It has first moved the file to another project, or edits it and gives carol an entry of her own.
carol must still read the file after the delete has failed. --control omits the deletes.
"""
from accesslib import FULL, IS_CONTROL, allow_users, check, encode_ace, encode_descriptor, make_content, require, run_scenario, try_call

INHERITED_ACE, AUTO_INHERITED_DACL = 0x10, 0x8404
SURVIVING_PATHS = ["active/fees.xlsx", "shared/fees.xlsx"]


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "carol")
    for project in "closed", "active", "shared":
        alice.make_directory(project, allow_users("alice", "bob", "carol", flags=3))
    for project in "closed", "shared":
        alice.write_file(f"{project}/fees.xlsx", make_content("fees"))
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        alice.delete("closed/fees.xlsx")
        alice.delete("shared/fees.xlsx")

    bob.rename("closed/fees.xlsx", "active/fees.xlsx")
    bob.set_acl("closed", allow_users("alice", "bob", flags=3))
    bob.write_file("shared/fees.xlsx", bob.read_file("shared/fees.xlsx") + b"edited")
    bob.set_acl("shared", allow_users("alice", "bob", flags=3))
    entries = [encode_ace("carol"), encode_ace("alice", FULL, INHERITED_ACE), encode_ace("bob", FULL, INHERITED_ACE)]
    bob.set_acl("shared/fees.xlsx", encode_descriptor(entries, AUTO_INHERITED_DACL))
    require(cluster.run_command(1, "drain", "--timeout", "60s").returncode == 0, "site02 drains")
    for path in SURVIVING_PATHS:
        require(isinstance(try_call(carol.read_file, path), bytes), f"carol reads {path} before site01 reconnects")

    cluster.apply_fault("heal", "site01")
    cluster.drain_sites(3)
    cluster.drain_sites(3)
    for path in SURVIVING_PATHS:
        require(isinstance(try_call(bob.read_file, path), bytes), f"bob reads {path}")
        result = try_call(carol.read_file, path)
        check(isinstance(result, bytes), f"carol still reads {path}", repr(result)[:32])


run_scenario(run_test, "--no-delay")
