#!/usr/bin/python3
"""clients10-1: one office removes a user from a package and its members, while another office saves that package by a directory swap.

The removed user must not read the saved package. --control saves each member through a temporary file instead.
"""
from accesslib import IS_CONTROL, allow_users, check, is_denied, make_content, run_scenario, try_call

MEMBER_NAMES = ["index.xml", "data.bin"]


def save_package(client, parent):
    if IS_CONTROL:
        for name in MEMBER_NAMES:
            client.write_file(f"{parent}/fees.pages/new.tmp", make_content(f"saved {name}"))
            client.rename(f"{parent}/fees.pages/new.tmp", f"{parent}/fees.pages/{name}", True)
        return
    client.make_directory(f"{parent}/new.tmp")
    for name in MEMBER_NAMES:
        client.write_file(f"{parent}/new.tmp/{name}", make_content(f"saved {name}"))
    client.rename(f"{parent}/fees.pages", f"{parent}/old.tmp")
    client.rename(f"{parent}/new.tmp", f"{parent}/fees.pages")
    for name in MEMBER_NAMES:
        client.delete(f"{parent}/old.tmp/{name}")
    client.delete(f"{parent}/old.tmp")


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for site_index, parent in enumerate(["saver_partitioned", "revoker_partitioned"]):
        alice.make_directory(parent, allow_users("alice", "bob", "carol", flags=3))
        alice.make_directory(f"{parent}/fees.pages")
        for name in MEMBER_NAMES:
            alice.write_file(f"{parent}/fees.pages/{name}", make_content(name))
        cluster.drain_sites()
        cluster.apply_fault("partition", cluster.sites[site_index]["name"])
        bob.set_acl(f"{parent}/fees.pages", allow_users("alice", "bob", flags=3))
        for name in MEMBER_NAMES:
            bob.set_acl(f"{parent}/fees.pages/{name}", allow_users("alice", "bob"))
        save_package(alice, parent)
        cluster.run_command(1 - site_index, "drain", "--timeout", "30s")
        cluster.apply_fault("heal", cluster.sites[site_index]["name"])
        cluster.drain_sites(5)
        cluster.drain_sites(3)
        for index in 0, 1:
            result = try_call(cluster.connect(index, "carol").read_file, f"{parent}/fees.pages/index.xml")
            check(is_denied(result), f"{parent}: carol cannot read the package at site index {index}", repr(result)[:20])
    print(cluster.run_command(0, "conflicts").stdout)


run_scenario(run_test, "--no-delay")
