#!/usr/bin/python3
"""A save that a colleague's overwrite has cut off goes on if its next write happens to start at the file's new end.

The file must be one whole version, and a save whose requests all succeed must be in a file (B7, B13). --control lets the save finish first.
"""
from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check,
    get_status,
    make_content,
    run_scenario,
)

BLOCK_BYTES = 65536


def check_save(alice, bob, name, content, last_offset, last_length, other_content):
    """Alice's save of content writes the range at last_offset last. Bob saves other_content before that write."""
    handle = alice.open(name, READ_WRITE, OVERWRITE_IF)
    alice.set_size(handle, len(content))
    if last_offset:
        alice.write(handle, content[:last_offset])
    else:
        alice.write(handle, content[last_length:], last_length)
    if not IS_CONTROL:
        bob.write_file(name, other_content)
    statuses = [get_status(alice.write, handle, content[last_offset:last_offset + last_length], last_offset), get_status(alice.close, handle)]
    tree = bob.read_tree()
    check(tree[name] in (content, other_content), f"{name} is one whole version", f"{len(tree[name])} bytes")
    check(set(statuses) != {"STATUS_SUCCESS"} or content in tree.values(), f"the save of {name} fails or is in a file", statuses)


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    check_save(alice, bob, "copy.dwg", make_content("copy", 2 * BLOCK_BYTES), BLOCK_BYTES, BLOCK_BYTES, make_content("bob", BLOCK_BYTES))
    check_save(alice, bob, "header.dwg", make_content("header", BLOCK_BYTES), 0, 100, b"")


run_scenario(run, "--sites", "1", "--no-delay")
