#!/usr/bin/python3
"""rights4-2: a cut-off office renames a file, deletes it, and removes carol from the whole project. Another office has edited the file.

carol must not read the file that survives under the old name. --control omits the rename.
"""
from accesslib import IS_CONTROL, allow_users, check, make_content, require, run_scenario, try_call


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project", allow_users("alice", "bob", "carol", flags=3))
    alice.write_file("project/fees.xlsx", make_content("fees"))
    cluster.drain_sites()
    bob.read_file("project/fees.xlsx")
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        alice.rename("project/fees.xlsx", "project/old fees.xlsx")
    alice.delete("project/fees.xlsx" if IS_CONTROL else "project/old fees.xlsx")
    alice.set_acl("project", allow_users("alice", "bob", flags=3))
    bob.write_file("project/fees.xlsx", make_content("edited after the revocation"))
    require(cluster.run_command(1, "drain", "--timeout", "60s").returncode == 0, "site02 drains")
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites(3)
    cluster.drain_sites(3)
    require(isinstance(try_call(alice.read_file, "project/fees.xlsx"), bytes), "alice reads project/fees.xlsx")
    result = try_call(cluster.connect(0, "carol").read_file, "project/fees.xlsx")
    check(not isinstance(result, bytes), "carol cannot read project/fees.xlsx", repr(result)[:32])


run_scenario(run_test, "--no-delay")
