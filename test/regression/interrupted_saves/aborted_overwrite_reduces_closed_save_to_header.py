#!/usr/bin/python3
"""design-1: Bob writes the body of a document in place and flushes. Alice opens it to overwrite it. Bob writes his header and closes
with success. Alice's connection then ends. Bob's whole save must be in a file.

--control lets Bob close before Alice opens.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, make_content, run_scenario

PATH, HEADER_BYTES = "plan.dwg", 4096


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, make_content("original", 16384))
    alice.read_file(PATH)
    bob.read_file(PATH)
    handle, saved_content = bob.open(PATH, READ_WRITE), make_content("bob", 20480)
    bob.write(handle, saved_content[HEADER_BYTES:], HEADER_BYTES)
    bob.flush(handle)
    if not IS_CONTROL:
        alice.open(PATH, READ_WRITE, disposition=OVERWRITE_IF)
    bob.write(handle, saved_content[:HEADER_BYTES])
    bob.close(handle)
    if IS_CONTROL:
        alice.open(PATH, READ_WRITE, disposition=OVERWRITE_IF)
    alice.disconnect()
    time.sleep(3)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report(), server.run_command(0, "versions", PATH).stdout, sep="\n")
    check(saved_content in tree.values(), "a file equals the save of bob", {name: len(content) for name, content in tree.items()})


run_scenario(run, "--sites", "1", "--no-delay")
