#!/usr/bin/python3
"""A new file moves to its variant name while it is open, and its handles stay at the colleague's file (B8, C35, S3, S10).

--control: bob's files have an unrelated name.
"""
from operator_harness import *

ALICE_NAME, BOB_NAME = "\u00b5.txt", "other.txt" if IS_CONTROL else "\u03bc.txt"


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(0, "carol")
    directories = "saved", "deleted", "locked"
    for directory in directories:
        alice.make_directory(directory)
    cluster.drain()
    if not wait_until(lambda: len(bob.list_directory()) == len(directories)):
        raise RuntimeError("the directories did not reach site02")
    cluster.apply_fault("partition", "site01")
    for directory in directories:
        alice.write_file(f"{directory}/{ALICE_NAME}", make_content("alice 1"))
        bob.write_file(f"{directory}/{BOB_NAME}", make_content("bob"))
    saved_handle = alice.open(f"saved/{ALICE_NAME}", READ_WRITE)
    deleted_handle = alice.open(f"deleted/{ALICE_NAME}", READ | DELETE)
    alice.open(f"locked/{ALICE_NAME}", READ_WRITE, sharing=1)
    cluster.drain(1)
    cluster.apply_fault("heal", "site01")
    cluster.drain(delay=2)

    try:
        carol.close(carol.open(f"locked/{ALICE_NAME}", READ_WRITE))
        status = "STATUS_SUCCESS"
    except SMBError as error:
        status = error.name
    check_equal(status, "STATUS_SHARING_VIOLATION", "alice's share mode refuses a second writer")
    alice.write(saved_handle, make_content("alice 2"))
    alice.close(saved_handle)
    alice.set_info(deleted_handle, 13, b"\1")
    alice.close(deleted_handle)
    cluster.drain(delay=2)
    for directory, expected in ("saved", ["alice 2", "bob"]), ("deleted", ["bob"]):
        labels = get_labels(carol.read_tree(directory))
        check(sorted(labels.values()) == expected, f"{directory} holds {expected}", ascii(labels))


run_scenario(run_test, "--no-delay", "--sites", "2")
