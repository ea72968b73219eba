#!/usr/bin/python3
"""Bob has a file open for writing, and never writes. His program flushes while Alice is halfway through an overwrite, and her connection ends.

She has flushed nothing, so the file must keep its last version (B7, C5). --control leaves his FLUSH out.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_label, make_content, run_scenario

PATH = "plan.dwg"


def run(server):
    alice, bob, base = server.connect(0), server.connect(0), make_content("base")
    alice.write_file(PATH, base)
    idle_handle = bob.open(PATH, READ_WRITE)
    alice.write(alice.open(PATH, READ_WRITE, OVERWRITE_IF), make_content("alice")[:2048])
    if not IS_CONTROL:
        bob.flush(idle_handle)
    alice.disconnect()
    time.sleep(2)
    bob.close(idle_handle)
    tree = server.wait_for_convergence()
    check(tree[PATH] == base, "both offices have the last version", {path: (get_label(content), len(content)) for path, content in tree.items()})
    print(server.get_conflict_report())


run_scenario(run, "--sites", "2", "--no-delay")
