#!/usr/bin/python3
"""saves6-1: Bob saves a shorter version. Alice, who has loaded the longer one, writes an increment at its end.
The only file is then Bob's version, zeros and her increment, with no copy or report (B3, B7, C28).

--control: Bob's version is longer.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.pdf", 100_000


def run(server):
    alice, bob = server.connect_all()
    bob.write_file(PATH, make_content("original", SIZE_BYTES))
    server.wait_for_convergence()
    alice.read_file(PATH)
    saved_content = make_content("bob", 120_000 if IS_CONTROL else 80_000)
    bob.write_file(PATH, saved_content)
    server.wait_for_convergence()
    alice.with_handle(PATH, lambda handle: alice.write(handle, make_content("alice"), SIZE_BYTES), access=READ_WRITE)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(saved_content in tree.values(), "a file equals the save of bob", {name: len(content) for name, content in tree.items()})


run_scenario(run, "--sites", "2", "--no-delay")
