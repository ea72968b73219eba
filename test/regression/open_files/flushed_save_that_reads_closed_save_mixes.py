#!/usr/bin/python3
"""review-1 (B13): a save flushes its first half, reads the file after a colleague's closed save, and then writes its second half.

Each acknowledged save must be whole in a file. --control omits the read.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, make_content, run_scenario

PATH, SIZE, FIRST_PART_BYTES = "plan.dwg", 6000, 3000


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    contents = {name: make_content(name, SIZE) for name in ("alice", "bob")}
    alice.write_file(PATH, make_content("original", SIZE))
    handle = alice.open(PATH, READ_WRITE, OVERWRITE_IF)
    alice.write(handle, contents["alice"][:FIRST_PART_BYTES])
    alice.flush(handle)
    bob.write_file(PATH, contents["bob"])
    if not IS_CONTROL:
        alice.read(handle)
    alice.write(handle, contents["alice"][FIRST_PART_BYTES:], FIRST_PART_BYTES)
    alice.close(handle)
    stored_contents = server.wait_for_convergence().values()
    check_equal([name for name, content in contents.items() if content not in stored_contents], [], "saves that are in no file")


run_scenario(run_test, "--sites", "1", "--no-delay")
