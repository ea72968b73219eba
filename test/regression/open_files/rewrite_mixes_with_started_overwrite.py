#!/usr/bin/python3
"""Bob creates a document, flushes it and keeps it open. Alice opens it with OVERWRITE_IF. Before her first write, he saves again from offset 0.

No file may be a mix of both saves (B7), and each acknowledged save must survive whole (B13). --control lets Alice write first.
"""
from client_harness import IS_CONTROL, OPEN_IF, OVERWRITE_IF, READ_WRITE, check, get_status, run_scenario


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    document = bob.open("plan.dwg", READ_WRITE, OPEN_IF)
    bob.write(document, b"1" * 8)
    bob.flush(document)
    overwrite = alice.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    writes = [(bob.write, document, b"B" * 12), (alice.write, overwrite, b"A" * 6)]
    print([get_status(*write) for write in (reversed(writes) if IS_CONTROL else writes)])
    print(get_status(alice.close, overwrite), get_status(bob.close, document))
    tree = server.wait_for_convergence()
    check(set(tree.values()) <= {b"1" * 8, b"A" * 6, b"B" * 12}, "each file has the data of one save", tree)


run_scenario(run, "--sites", "2", "--no-delay")
