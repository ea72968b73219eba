#!/usr/bin/python3
"""staff-15: after two offices have saved Thumbs.db, the notice names one user with the other's office.

--control uses the name of a document.
"""
from operator_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob, name = cluster.connect(0), cluster.connect(1, "bob"), "plan.dwg" if IS_CONTROL else "Thumbs.db"
    for directory in "first", "second":
        alice.make_directory(directory)
    require(wait_until(lambda: len(bob.list_directory()) == 2, 60), "site02 lists the directories")
    cluster.apply_fault("partition", "site02")
    bob.write_file(f"first/{name}", make_content("bob"))
    for directory in "first", "second":
        alice.write_file(f"{directory}/{name}", make_content("alice"))
    bob.write_file(f"second/{name}", make_content("bob"))
    cluster.drain(0)
    cluster.apply_fault("heal", "site02")
    cluster.drain()
    flags = [] if IS_CONTROL else ["--auxiliary"]
    require(wait_until(lambda: len(cluster.query_json(1, "conflicts", *flags) or []) == 2, 30, 1), "both collisions are listed")
    for item in cluster.query_json(1, "conflicts", *flags):
        check((item["user"], item["site"]) in (("alice", "site01"), ("bob", "site02")), "the user saved at the named site", item)


run_scenario(run_test, "--sites", "2", "--no-delay")
