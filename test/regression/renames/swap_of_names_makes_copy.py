#!/usr/bin/python3
"""swap-1: one client swaps two names several times, also after renames that it undoes. No conflict copy may appear.

--control swaps once.
"""
from client_harness import IS_CONTROL, check, make_content, run_scenario

SWAP = [("f0", "swap"), ("f1", "f0"), ("swap", "f1")]
RENAME_AND_UNDO = [("f0", "f0x"), ("f1", "f1x"), ("f0x", "f0"), ("f1x", "f1")]
CASES = {"twice": [SWAP, SWAP], "undo": [RENAME_AND_UNDO + SWAP], "undo, drain": [RENAME_AND_UNDO, SWAP], "undo twice": [RENAME_AND_UNDO + SWAP] * 2}


def run_test(server):
    client = server.connect(0)
    for directory, rounds in ({"once": [SWAP]} if IS_CONTROL else CASES).items():
        client.make_directory(directory)
        for name in "f0", "f1":
            client.write_file(f"{directory}/{name}", make_content(directory + name))
        server.wait_for_convergence(directory)
        for renames in rounds:
            for source, destination in renames:
                client.rename(f"{directory}/{source}", f"{directory}/{destination}")
            names = sorted(server.wait_for_convergence(directory))
        check(names == ["f0", "f1"], f"{directory}: two files remain", names)


run_scenario(run_test, "--sites", "1", "--no-delay")
