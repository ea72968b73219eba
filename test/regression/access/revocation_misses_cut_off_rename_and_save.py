#!/usr/bin/python3
"""core4-4: a stored revocation is undone by a cut-off site that renames the file and saves it by temporary file (A12, A13, C20).

The cut-off site has also saved or renamed the file before that rename. --control: it has not.
"""
from accesslib import *

ORIGINAL_ACL = allow_users("alice", "bob", "carol")
# The directory, whether the revoking site saves first, and the cut-off site's first step.
CASES = [(f"case{index}", index % 2 == 1, "save" if index % 4 < 2 else "rename") for index in range(160)]


def save_document(client, directory, name, label):
    client.read_file(f"{directory}/{name}")
    client.write_file(f"{directory}/save.tmp", make_content(label, 320), ORIGINAL_ACL)
    client.rename(f"{directory}/save.tmp", f"{directory}/{name}", True)


def run_test(cluster):
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    for directory, _, _ in CASES:
        alice.make_directory(directory)
        alice.write_file(f"{directory}/fees.docx", make_content("original", 300), ORIGINAL_ACL)
    for directory, _, _ in CASES:
        wait_until(lambda directory=directory: carol.read_file(f"{directory}/fees.docx"))
    cluster.apply_fault("partition", "site02")
    for directory, saves_first, first_step in CASES:
        path = f"{directory}/fees.docx"
        if saves_first:
            save_document(alice, directory, "fees.docx", "alice's edit")
        alice.set_acl(path, allow_users("alice", "carol"))
        if first_step == "save" and not IS_CONTROL:
            carol.write_file(path, make_content("carol's first edit", 310))
        elif not IS_CONTROL:
            carol.rename(path, path := f"{directory}/draft.docx")
        carol.rename(path, f"{directory}/final.docx")
        save_document(carol, directory, "final.docx", "carol's edit")
    require(cluster.run_command(0, "drain", "--timeout", "60s").returncode == 0, "site01 drains")
    time.sleep(4)
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    for site_index in range(2):
        bob = cluster.connect(site_index, "bob")
        readable = [case for case in CASES if isinstance(try_call(bob.read_file, f"{case[0]}/final.docx"), bytes)]
        check(not readable, f"bob can read no final.docx at site index {site_index}; actual: {len(readable)} of {len(CASES)}, such as {readable[:3]}")


run_scenario(run_test)
