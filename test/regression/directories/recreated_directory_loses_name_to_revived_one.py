#!/usr/bin/python3
"""tree4-7 (clients10-5): a directory that is deleted and made again loses its name, unreported, to a racing grant and save.

--control omits the save.
"""
from accesslib import IS_CONTROL, allow_users, check, make_content, require, run_scenario


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project", allow_users("alice", "bob", flags=3))
    alice.make_directory("project/current")
    alice.write_file("project/current/old.dwg", make_content("old"))
    cluster.drain_sites()
    bob.read_file("project/current/old.dwg")
    cluster.apply_fault("partition", "site02")
    alice.set_acl("project/current", allow_users("alice", "bob", "carol", flags=3))
    if not IS_CONTROL:
        alice.write_file("project/current/alice.dwg", make_content("alice"))
    bob.delete("project/current/old.dwg")
    bob.delete("project/current")
    bob.make_directory("project/current")
    bob.write_file("project/current/bob.dwg", make_content("bob"))
    require(cluster.run_command(0, "drain").returncode == 0, "site01 drains")
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites(5)
    cluster.drain_sites()
    has_name = "bob.dwg" in bob.list_directory("project/current")
    conflicts = cluster.run_command(0, "conflicts").stdout
    check(has_name or "project/current" in conflicts, "bob's file is at its path, or a report names the directory", (bob.list_directory("project"), conflicts))


run_scenario(run_test, "--no-delay")
