#!/usr/bin/python3
"""saves2-2: Alice makes a server-side copy of Bob's version of her document, loads the copy, and writes her edit of it to the document.

That must make no conflict copy (C36). --control copies with READ and WRITE.
"""
from client_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, get_label, get_labels, make_content, require, run_scenario

PATH, COPY_PATH, FILE_SIZE = "plan.dwg", "work.dwg", 4096


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, make_content("base"))
    bob.read_file(PATH)
    bob.write_file(PATH, make_content("bob", FILE_SIZE))
    server.drain(0)
    source, target = alice.open(PATH), alice.open(COPY_PATH, READ_WRITE, CREATE)
    if IS_CONTROL:
        alice.write(target, alice.read(source))
    else:
        alice.copy_ranges(source, target, [(0, 0, FILE_SIZE)])
    alice.close(target)
    alice.close(source)
    require(get_label(alice.read_file(COPY_PATH)) == "bob", "Alice loads Bob's version from the copy")
    alice.write_file(PATH, make_content("alice"))
    check_equal(get_labels(server.wait_for_convergence()), {PATH: "alice", COPY_PATH: "bob"}, "the files")


run_scenario(run_test, "--sites", "1", "--no-delay")
