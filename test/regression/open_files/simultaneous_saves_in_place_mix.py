#!/usr/bin/python3
"""Two devices of one office save one file in place at once, through handles that share write access and take no lock.

Each acknowledged save must be whole in some file (B13). --control lets the first finish before the second starts.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

FIRST_PART_BYTES = 2000


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    contents = {name: make_content(name, 6000) for name in ("original", "alice", "bob")}
    alice.write_file("plan.dwg", contents["original"])
    alice.read_file("plan.dwg")
    bob.read_file("plan.dwg")
    handle = alice.open("plan.dwg", READ_WRITE)
    alice.write(handle, contents["alice"][:FIRST_PART_BYTES])

    def finish_first_save():
        alice.write(handle, contents["alice"][FIRST_PART_BYTES:], FIRST_PART_BYTES)
        alice.close(handle)

    if IS_CONTROL:
        finish_first_save()
    bob.with_handle("plan.dwg", lambda second_handle: bob.write(second_handle, contents["bob"]), access=READ_WRITE)
    if not IS_CONTROL:
        finish_first_save()
    stored_contents = server.wait_for_convergence().values()
    check_equal([name for name in ("alice", "bob") if contents[name] not in stored_contents], [], "saves that are in no file")


run_scenario(run, "--sites", "1", "--no-delay")
