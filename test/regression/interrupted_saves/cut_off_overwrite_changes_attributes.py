#!/usr/bin/python3
"""CopyFile overwrites a file with a hidden, read-only one, whose attributes it sends in the CREATE. The connection is lost halfway.

The file must keep its last version (C5), which is neither hidden nor read-only. --control sends no attributes.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_label, get_status, make_content, require, run_scenario, wait_until

READ_ONLY, HIDDEN, ARCHIVE = 1, 2, 0x20


def run(server):
    alice, bob = server.connect_all()
    alice.write_file("plan.dwg", make_content("version 1"))
    handle = alice.open("plan.dwg", READ_WRITE, OVERWRITE_IF, sharing=0, attributes=ARCHIVE if IS_CONTROL else ARCHIVE | READ_ONLY | HIDDEN)
    alice.write(handle, make_content("version 2")[:2048])
    alice.disconnect()
    alice.reconnect()
    require(wait_until(lambda: get_label(alice.read_file("plan.dwg")) == "version 1"), "the overwrite is undone")
    server.wait_for_convergence()
    check_equal(bob.get_metadata("plan.dwg").attributes, ARCHIVE, "the last version has its attributes at the other site")
    check_equal(get_status(alice.write_file, "plan.dwg", make_content("version 2")), "STATUS_SUCCESS", "the file can be overwritten")


run_scenario(run, "--sites", "2", "--no-delay")
