#!/usr/bin/python3
"""rights2-1: deleting a private file and creating another at its name must not open the private content to the directory's users.

alice does that while carol, in another office, has the file open (no fault), or edits or renames it in an outage.
Nobody grants bob anything on the private file. --control creates the new file with the private ACL.
"""
from revocation_harness import *


def recreate_file(client, path):
    client.delete(path)
    client.write_file(path, make_content("public"), WITHOUT_BOB if IS_CONTROL else None)


def run(cluster):
    directories = ["open", "edit", "rename"]
    alice, carol = prepare_directories(cluster, directories)
    for directory in directories:
        alice.set_acl(f"{directory}/fees.docx", WITHOUT_BOB)
        alice.write_file(f"{directory}/fees.docx", make_content("secret"))
    cluster.drain_sites()
    for directory in directories:
        wait_until(lambda directory=directory: get_label(carol.read_file(f"{directory}/fees.docx")) == "secret")
    handle = carol.open("open/fees.docx", READ_WRITE)
    carol.read(handle)
    recreate_file(alice, "open/fees.docx")
    cluster.drain_sites()
    carol.write(handle, b"secret edit\n")
    carol.close(handle)
    cluster.drain_sites()
    cluster.apply_fault("partition", "site02")
    recreate_file(alice, "edit/fees.docx")
    recreate_file(alice, "rename/fees.docx")
    drain_site(cluster, 0)
    carol.write_file("edit/fees.docx", make_content("secret edit"))
    carol.rename("rename/fees.docx", "rename/fees 2026.docx")
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for directory in directories:
        wait_until(lambda directory=directory: len(alice.list_directory(directory)) == 2)
        labels = {name: get_label(try_call(bob.read_file, f"{directory}/{name}")) for name in alice.list_directory(directory)}
        check(not any(label.startswith("secret") for label in labels.values()), f"{directory}: bob reads no private content", labels)


run_scenario(run)
