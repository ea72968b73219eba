#!/usr/bin/python3
"""operator9-9 (rights-6): a directory's grant opens imported content that was removed while it was closed to that user.

In `renamed`, the file was renamed within its directory before it was deleted or saved. In `listable`, Everyone could list the directory,
but not read its files. --control omits the rename and the entry for Everyone.
"""
import time

from accesslib import (EVERYONE, FULL, IS_CONTROL, SMBError, allow_users, check, encode_ace, encode_descriptor, get_label, is_denied, make_content,
                       put_plain_object, require, run_scenario, try_call, wait_until)

LIST_DIRECTORY = 0x1200A9
DIRECTORIES = [f"{case}-{removal}" for case in ("renamed", "listable") for removal in ("deleted", "saved")]


def read_history(client, path):
    versions = try_call(client.list_versions, path)
    return [] if isinstance(versions, SMBError) else [get_label(try_call(client.read_file, version)) for version in versions]


def run_test(cluster):
    for directory in DIRECTORIES:
        put_plain_object(cluster, f"{directory}/fees.docx", make_content("secret"))
    require(cluster.run_command(0, "import").returncode == 0, "the import succeeds")
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    for directory in DIRECTORIES:
        path = f"{directory}/fees.docx"
        wait_until(lambda: alice.read_file(path))
        is_listable = directory.startswith("listable") and not IS_CONTROL
        alice.set_acl(directory, encode_descriptor([encode_ace("alice", FULL, 3)] + [encode_ace(EVERYONE, LIST_DIRECTORY)] * is_listable))
        require(is_denied(try_call(bob.read_file, path)), f"bob cannot read {path}")
        if directory.startswith("renamed") and not IS_CONTROL:
            alice.rename(path, path := f"{directory}/fees 2026.docx")
        cluster.drain_sites(0.2)
        if directory.endswith("deleted"):
            alice.delete(path)
        else:
            alice.write_file(path, make_content("redacted"))
    cluster.drain_sites()
    time.sleep(1)
    for directory in DIRECTORIES:
        alice.set_acl(directory, allow_users("alice", "bob", flags=3))
    cluster.drain_sites()
    for directory in DIRECTORIES:
        labels = {name: read_history(bob, f"{directory}/{name}") for name in ("fees.docx", "fees 2026.docx")}
        check(all("secret" not in versions for versions in labels.values()), f"{directory}: bob cannot read the removed content", labels)


run_scenario(run_test, site_count=1)
