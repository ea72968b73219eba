#!/usr/bin/python3
"""Alice has a named stream open and has read it. Another office saves that stream, and the save arrives. Alice writes and closes.

Of two writes to one stream, the earlier must get a copy of its file (B3, B13). --control cuts Alice's office off until she has closed.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_label, make_content, require, run_scenario, wait_until


def run(server):
    alice, observer, bob = server.connect(0), server.connect(0), server.connect(1)
    alice.write_file("plan.dwg", make_content("data"))
    alice.write_file("plan.dwg:notes", make_content("base"))
    server.drain(0)
    require(wait_until(lambda: get_label(bob.read_file("plan.dwg:notes")) == "base"), "the stream reaches the second site")
    handle = alice.open("plan.dwg:notes", READ_WRITE)
    alice.read(handle)
    if IS_CONTROL:
        server.apply_fault("partition", "site01")
    bob.write_file("plan.dwg:notes", make_content("bob"))
    require(IS_CONTROL or wait_until(lambda: get_label(observer.read_file("plan.dwg:notes")) == "bob"), "Bob's save arrives")
    alice.write(handle, make_content("alice"))
    alice.close(handle)
    if IS_CONTROL:
        server.apply_fault("heal", "site01")
    labels = sorted(get_label(bob.read_file(f"{name}:notes")) for name in server.wait_for_convergence())
    check_equal(labels, ["alice", "bob"], "both writes are in a stream of a listed file")


run_scenario(run, "--sites", "2", "--no-delay")
