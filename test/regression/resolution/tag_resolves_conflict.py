#!/usr/bin/python3
"""operator1-18: writing a named stream of a conflict copy, as macOS does for a file that is opened, removes the conflict from `conflicts`.

--control: the copy is only read.
"""
from operator_harness import (
    IS_CONTROL,
    check,
    check_equal,
    make_content,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    alice, bob, copy_name = cluster.connect(0), cluster.connect(1, "bob"), "plan (conflict site01).dwg"
    cluster.apply_fault("partition", "site02")
    alice.write_file("plan.dwg", make_content("alice"))
    bob.write_file("plan.dwg", make_content("bob"))
    cluster.apply_fault("heal", "site02")
    cluster.drain()
    check(wait_until(lambda: alice.read_label(copy_name) == "alice" and cluster.query_json(0, "conflicts")), "the conflict is listed")
    if not IS_CONTROL:
        alice.write_file(f"{copy_name}:com.apple.lastuseddate#PS", bytes(16))
    cluster.drain(delay=2)
    for site_index in 0, 1:
        check_equal([item["path"] for item in cluster.query_json(site_index, "conflicts")], ["plan.dwg"], f"the conflicts at site index {site_index}")


run_scenario(run_test, "--sites", "2", "--no-delay")
