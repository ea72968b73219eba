#!/usr/bin/python3
"""Bob has loaded a file and has it open for writing. Alice, in the same office, saves it. Bob then replaces all of its data through his handle.

He never read Alice's version and keeps no byte of it, so it needs a conflict copy (B13, C28). --control opens his handle after her save.
"""
from accesslib import (
    IS_CONTROL,
    OPEN,
    OVERWRITE_IF,
    READ_WRITE,
    check,
    get_label,
    make_content,
    run_scenario,
)

FILE_INFO, END_OF_FILE_CLASS = 1, 20


def run(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    # An editor that keeps its document open, and a slow save that Alice's overtakes.
    for directory, disposition in (("editor", OPEN), ("overtaken", OVERWRITE_IF)):
        path = f"{directory}/plan.dwg"
        alice.make_directory(directory)
        alice.write_file(path, make_content("base", 4096))
        bob.read_file(path)
        handle = None if IS_CONTROL else bob.open(path, READ_WRITE, disposition)
        alice.write_file(path, make_content("alice", 4096))
        handle = handle or bob.open(path, READ_WRITE, disposition)
        if disposition == OPEN:
            bob.set_info(handle, FILE_INFO, END_OF_FILE_CLASS, bytes(8))
        bob.write(handle, make_content("bob", 4096))
        bob.close(handle)
        cluster.drain_sites()
        named = [get_label(bob.read_file(f"{directory}/{name}")) for name in bob.list_directory(directory)]
        check(sorted(named) == ["alice", "bob"], f"both edits of {path} have a name: {named}")


run_scenario(run, site_count=1)
