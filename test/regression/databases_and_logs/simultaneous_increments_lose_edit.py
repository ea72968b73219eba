#!/usr/bin/python3
"""saves6-2: two devices of one office load a document, and write their increments at its end before either closes.
The earlier increment is in no file, version or report (B13).

--control: Bob closes before Alice opens.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.pdf", 100_000


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    alice.read_file(PATH)
    bob.read_file(PATH)
    increment = make_content("bob")
    first_handle = bob.open(PATH, READ_WRITE)
    bob.write(first_handle, increment, SIZE_BYTES)
    if IS_CONTROL:
        bob.close(first_handle)
    second_handle = alice.open(PATH, READ_WRITE)
    alice.write(second_handle, make_content("alice"), SIZE_BYTES)
    if not IS_CONTROL:
        bob.close(first_handle)
    alice.close(second_handle)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report(), server.run_command(0, "versions", PATH).stdout, sep="\n")
    check(any(increment in content for content in tree.values()), "a file has the increment of bob", list(tree))


run_scenario(run, "--sites", "1", "--no-delay")
