#!/usr/bin/python3
"""Bob saves a file while Alice's overwrite of it is unfinished, in one office. He opens it again for editing, with a lease. Alice closes.

Her save takes the name, so his read caching must end, and his next open must read her save (B8, S4). --control lets her write once more before she closes.
"""
import os

from client_harness import IS_CONTROL, LEASE_READ, OVERWRITE_IF, READ_WRITE, check, check_equal, get_label, make_content, require, run_scenario, wait_until


def run(server):
    alice, bob, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    alice.write_file("plan.dwg", make_content("base"))
    bob.read_file("plan.dwg")
    handle = alice.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    alice.write(handle, make_content("alice"))
    bob.write_file("plan.dwg", make_content("bob"))
    cached_handle = bob.open("plan.dwg", READ_WRITE, lease_key=lease_key)
    require(get_label(bob.read(cached_handle)) == "bob", "Bob reads his own save")
    if IS_CONTROL:
        alice.write(handle, make_content("alice"))
    alice.close(handle)
    require(get_label(server.connect(0).read_file("plan.dwg")) == "alice", "the later save has the name")
    check(wait_until(lambda: not bob.leases[lease_key] & LEASE_READ, 5), "Bob's lease is broken", bob.leases[lease_key])
    if not IS_CONTROL:
        check_equal(get_label(bob.with_handle("plan.dwg", bob.read, lease_key=lease_key)), "alice", "a new open on Bob's computer reads the current version")


run_scenario(run, "--sites", "2", "--no-delay")
