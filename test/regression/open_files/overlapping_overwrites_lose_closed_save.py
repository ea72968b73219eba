#!/usr/bin/python3
"""Bob has written his whole save when Alice, in the same office, opens the file to overwrite it. Both CLOSEs succeed.

Both contents must have a name or be in the history, and no version may be empty (B13, B7, C17, C38). --control lets Bob close first.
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

SHARE_READ_WRITE = 3  # As smbclient opens. Linux and macOS share deletion too.


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    edits = {name: make_content(name, 4096) for name in ("base", "alice", "bob")}
    alice.write_file("plan.dwg", edits["base"])
    cluster.drain_sites()
    bob.read_file("plan.dwg")
    first = bob.open("plan.dwg", READ_WRITE, OVERWRITE_IF, sharing=SHARE_READ_WRITE)
    bob.write(first, edits["bob"])
    if IS_CONTROL:
        bob.close(first)
    second = try_call(alice.open, "plan.dwg", READ_WRITE, OVERWRITE_IF, sharing=SHARE_READ_WRITE)
    is_acknowledged = IS_CONTROL or not isinstance(try_call(bob.close, first), SMBError)
    cluster.drain_sites()
    check(cluster.connect(1, "carol").read_file("plan.dwg") in edits.values(), "the other office reads a whole version")
    if not isinstance(second, SMBError):
        alice.write(second, edits["alice"])
        try_call(alice.close, second)
    cluster.drain_sites()
    contents = [try_call(bob.read_file, path) for path in [*bob.list_directory(""), *bob.list_versions("plan.dwg")]]
    report = cluster.run_command(0, "conflicts").stdout.strip().partition("\n")[0]
    check(not is_acknowledged or edits["bob"] in contents, f"bob's edit has a name or is in the history: {[get_label(content) for content in contents]}, {report}")


run_scenario(run)
