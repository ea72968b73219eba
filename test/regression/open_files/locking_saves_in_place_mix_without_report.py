#!/usr/bin/python3
"""saves5-9 (B13): two devices each lock a byte beyond the end of a file and save it in place. One reads between its writes, after the other's close.

Each acknowledged save must be whole in a file, or the mix must be reported. --control takes no locks.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE, FIRST_PART_BYTES, LOCK_OFFSET = "plan.dwg", 6000, 2000, 1 << 30


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    contents = {name: make_content(name, SIZE) for name in ("alice", "bob")}
    alice.write_file(PATH, make_content("original", SIZE))
    alice_handle, bob_handle = alice.open(PATH, READ_WRITE), bob.open(PATH, READ_WRITE)
    if not IS_CONTROL:
        alice.lock_range(alice_handle, LOCK_OFFSET, 1)
        bob.lock_range(bob_handle, LOCK_OFFSET + 1, 1)
    alice.read(alice_handle)
    alice.write(alice_handle, contents["alice"][:FIRST_PART_BYTES])
    bob.read(bob_handle)
    bob.write(bob_handle, contents["bob"])
    bob.close(bob_handle)
    alice.read(alice_handle)
    alice.write(alice_handle, contents["alice"][FIRST_PART_BYTES:], FIRST_PART_BYTES)
    alice.close(alice_handle)
    stored_contents = server.wait_for_convergence().values()
    missing_saves, report = [name for name, content in contents.items() if content not in stored_contents], server.get_conflict_report()
    check(not missing_saves or PATH in report, "each save is in a file or is reported", (missing_saves, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
