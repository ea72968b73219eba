#!/usr/bin/python3
"""Renaming a file to a backup name and creating another, which inherits, must not change who reads another office's version.

bob has no access to the private files, and an explicit entry on the shared ones. Either office is cut off, or has the file open.
--control creates the new file with the ACL of the original.
"""
from revocation_harness import *


def run(cluster):
    clients = [cluster.connect(0, "alice"), cluster.connect(1, "carol")]
    alice, bob = clients[0], cluster.connect(0, "bob")
    descriptors = {"private": WITHOUT_BOB, "shared": allow_users("alice", "bob", "carol")}
    members = {"private": ["alice", "bob", "carol"], "shared": ["alice", "carol"]}
    cases = {f"{kind}-{action}-{index}": (kind, action, index) for kind in descriptors for action in ("edit", "rename", "open") for index in (0, 1)}
    for directory, (kind, _, _) in cases.items():
        alice.make_directory(directory, allow_users(*members[kind], flags=3))
        alice.write_file(f"{directory}/plan.dwg", make_content("original"))
        alice.set_acl(f"{directory}/plan.dwg", descriptors[kind])
    cluster.drain_sites()
    for directory in cases:
        wait_until(lambda directory=directory: clients[1].read_file(f"{directory}/plan.dwg"))

    def recreate_file(directory):
        kind, _, index = cases[directory]
        clients[index].rename(f"{directory}/plan.dwg", f"{directory}/plan.bak")
        clients[index].write_file(f"{directory}/plan.dwg", make_content("new"), descriptors[kind] if IS_CONTROL else None)

    for directory, (_, action, index) in cases.items():
        if action == "open":
            other = clients[1 - index]
            handle = other.open(f"{directory}/plan.dwg", READ_WRITE)
            other.read(handle)
            recreate_file(directory)
            cluster.drain_sites()
            other.write(handle, make_content("edit"))
            other.close(handle)
    cluster.drain_sites()
    cluster.apply_fault("partition", "site02")
    for directory, (_, action, index) in cases.items():
        if action == "open":
            continue
        path, other = f"{directory}/plan.dwg", clients[1 - index]
        recreate_file(directory)
        if action == "edit":
            other.write_file(path, make_content("edit"))
        else:
            other.rename(path, f"{directory}/issued.dwg")
    drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    for directory, (kind, action, _) in cases.items():
        def read_labels(client, directory=directory):
            return {name: get_label(try_call(client.read_file, f"{directory}/{name}")) for name in alice.list_directory(directory)}

        expected = "original" if action == "rename" else "edit"
        wait_until(lambda expected=expected: {"new", expected} <= set(read_labels(alice).values()))
        labels = read_labels(bob)
        if kind == "private":
            check(not {"original", "edit"} & set(labels.values()), f"{directory}: bob reads no private content", labels)
        else:
            check(expected in labels.values(), f"{directory}: bob keeps his access", labels)


run_scenario(run)
