#!/usr/bin/python3
"""Alice's viewer has stamped the header of a file, and keeps it open. Bob, in the same office, overwrites the file and closes it.

When Bob opens it again for writing, he must get his own save (B6, B8), and his edit must build on it. --control leaves out the stamp.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, run_scenario


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("plan.dwg", b"000000")
    bob.read_file("plan.dwg")
    viewer = alice.open("plan.dwg", READ_WRITE)
    alice.read(viewer)
    if not IS_CONTROL:
        alice.write(viewer, b"A")
    bob.write_file("plan.dwg", b"BBBBBB")
    editor = bob.open("plan.dwg", READ_WRITE)
    check_equal(bob.read(editor), b"BBBBBB", "Bob reads his closed save")
    bob.write(editor, b"b", 6)
    bob.close(editor)
    alice.close(viewer)
    tree = server.wait_for_convergence()
    check(b"BBBBBBb" in tree.values(), "a file has Bob's save with his append", tree)


run_scenario(run, "--sites", "2")
