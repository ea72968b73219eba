#!/usr/bin/python3
"""Bob is saving a file when Alice, in the same office, deletes it. The delete waits for his handle, and his CLOSE succeeds.

His acknowledged save must have a name or be in the history (B13, C18, C22, C38). --control closes before the delete.
"""
from accesslib import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    SMBError,
    check,
    get_label,
    make_content,
    run_scenario,
    try_call,
)


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    alice.write_file("plan.dwg", make_content("base", 4096))
    cluster.drain_sites()
    bob.read_file("plan.dwg")
    handle, edit = bob.open("plan.dwg", READ_WRITE, OVERWRITE_IF), make_content("edit", 4096)
    bob.write(handle, edit)
    if IS_CONTROL:
        bob.close(handle)
    alice.delete("plan.dwg")
    if not IS_CONTROL and isinstance(try_call(bob.close, handle), SMBError):
        return  # The save was not acknowledged.
    cluster.drain_sites()
    contents = [try_call(bob.read_file, path) for path in [*bob.list_directory(""), *bob.list_versions("plan.dwg")]]
    report = cluster.run_command(0, "conflicts").stdout.strip()
    check(edit in contents, f"the edit has a name or is in the history: {[get_label(content) for content in contents]}, {report}")


run_scenario(run, site_count=1)
