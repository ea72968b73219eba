#!/usr/bin/python3
"""Two offices create files whose names Windows tells apart (micro and mu) while Alice's is open and her office is cut off.

Both must keep their names (S10), and an acknowledged delete must hold (C1). In "new" her file has no version yet. In "flushed" and
"deleted" it gets its variant name, and the gateway is killed with a hidden draft or a pending delete. --control closes her handles first.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, get_labels, make_content, require, run_scenario, wait_until

MICRO, MU = "\u00b5.dwg", "\u03bc.dwg"
DIRECTORIES = ("new", "flushed", "deleted")


def run(server):
    (alice, bob), handles = server.connect_all(), {}
    for directory in DIRECTORIES:
        alice.make_directory(directory)
    server.wait_for_convergence()
    server.apply_fault("partition", "site01")
    for directory in DIRECTORIES:
        bob.write_file(f"{directory}/{MU}", make_content("bob"))
        if directory != "new":
            alice.write_file(f"{directory}/{MICRO}", make_content("alice 1"))
        handles[directory] = alice.open(f"{directory}/{MICRO}", READ_WRITE, OPEN_IF, sharing=4)
    alice.write(handles["new"], make_content("alice 2"))
    alice.write(handles["flushed"], make_content("alice 2"))
    alice.flush(handles["flushed"])
    alice.delete(f"deleted/{MICRO}")
    if IS_CONTROL:
        for handle in handles.values():
            alice.close(handle)
    server.drain(1)
    server.apply_fault("heal", "site01")
    require(wait_until(lambda: all(MU in alice.list_directory(directory) for directory in DIRECTORIES[1:])), "Bob's files arrive")
    server.drain(0)
    if not IS_CONTROL:
        alice.close(handles["new"])
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    for directory in DIRECTORIES:
        expected = {MU: "bob"} if directory == "deleted" else {MU: "bob", MICRO: "alice 2"}
        check_equal(get_labels(server.wait_for_convergence(directory)), expected, f"files of {directory!r}")


run_scenario(run, "--sites", "2", "--no-delay")
