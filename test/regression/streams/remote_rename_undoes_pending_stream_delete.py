#!/usr/bin/python3
"""Alice deletes a named stream that Bob has open. Another office renames the file, and the first gateway is killed.

The acknowledged delete must survive the restart (C1). --control omits the rename.
"""
from client_harness import IS_CONTROL, check, require, run_scenario, wait_until


def run(server):
    alice, bob, remote = server.connect(0), server.connect(0), server.connect(1)
    path = "plan.dwg" if IS_CONTROL else "final.dwg"
    alice.write_file("plan.dwg", b"data")
    alice.write_file("plan.dwg:notes", b"text")
    server.wait_for_convergence()
    bob.open("plan.dwg:notes")
    alice.delete("plan.dwg:notes")
    if not IS_CONTROL:
        remote.rename("plan.dwg", path)
    require(wait_until(lambda: list(alice.list_directory()) == [path]), "the rename reaches the first site")
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    server.wait_for_convergence()
    check(not remote.exists(f"{path}:notes"), "the stream stays deleted")


run_scenario(run, "--sites", "2", "--no-delay")
