#!/usr/bin/python3
"""pilot-1: after a collision, Alice reads both files and keeps her conflict copy, in three ways. No new copy may appear.

--control merges both contents.
"""
from client_harness import IS_CONTROL, check, make_content, run_scenario


def run_test(server):
    alice, bob = server.connect_all()
    for method in ["merge"] if IS_CONTROL else ["delete and rename", "rename", "copy"]:
        path, copy_path = f"{method}/plan.dwg", f"{method}/plan (conflict site01).dwg"
        alice.make_directory(method)
        alice.write_file(path, make_content("original"))
        server.wait_for_convergence(method)
        bob.read_file(path)
        for client, label in (alice, "alice"), (bob, "bob"):
            client.write_file(path, make_content(label))
            server.wait_for_convergence(method)
        original, copy = alice.read_file(path), alice.read_file(copy_path)
        if method == "delete and rename":
            alice.delete(path)
        if "rename" in method:
            alice.rename(copy_path, path, replace=True)
        else:
            alice.write_file(path, copy if method == "copy" else original + copy)
            alice.delete(copy_path)
        names = sorted(server.wait_for_convergence(method))
        check(names == ["plan.dwg"], f"{method}: one file remains", names)


run_scenario(run_test, "--sites", "2", "--no-delay")
