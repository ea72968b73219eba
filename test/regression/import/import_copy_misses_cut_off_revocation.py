#!/usr/bin/python3
"""operator9-12: a cut-off office revokes bob's access to an imported file, and `import` meanwhile gives new content of its key another name.

In `saved` that is a conflict copy; in `deleted` and `renamed` the file returns. Each stays open to bob.
--control stores the revocation before the import.
"""
import time

from accesslib import IS_CONTROL, check, get_label, is_denied, make_content, put_plain_object, require, run_scenario, try_call, wait_until
from revocation_harness import WITHOUT_BOB, drain_site

DIRECTORIES = ["saved", "deleted", "renamed"]


def run_test(cluster):
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    for directory in DIRECTORIES:
        put_plain_object(cluster, f"{directory}/fees.docx", make_content("first"))
    require(cluster.run_command(0, "import").returncode == 0, "the first import succeeds")
    for directory in DIRECTORIES:
        for client in alice, carol:
            wait_until(lambda: client.read_file(f"{directory}/fees.docx"))
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site02")
    for directory in DIRECTORIES:
        carol.set_acl(f"{directory}/fees.docx", WITHOUT_BOB)
        put_plain_object(cluster, f"{directory}/fees.docx", make_content("written after the revocation"))
    time.sleep(3)  # The save is later than the key.
    alice.write_file("saved/fees.docx", make_content("edited"))
    alice.delete("deleted/fees.docx")
    alice.rename("renamed/fees.docx", "renamed/old fees.docx")
    drain_site(cluster, 0)
    require(cluster.run_command(0, "import").returncode == 0, "the second import succeeds")
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for directory in DIRECTORIES:
        results = {name: try_call(bob.read_file, f"{directory}/{name}") for name in alice.list_directory(directory)}
        check(results and all(map(is_denied, results.values())), f"{directory}: bob can read no file", {name: get_label(result) for name, result in results.items()})


run_scenario(run_test)
