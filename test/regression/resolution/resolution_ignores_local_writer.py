#!/usr/bin/python3
"""admin-7: `conflicts resolve --keep copy` succeeds although a client of that gateway is writing the original, whose close then displaces the chosen content.

--control has no writer.
"""
from operator_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(1, "bob")
    cluster.apply_fault("partition", "site02")
    bob.write_file("plan.dwg", make_content("bob"))
    alice.write_file("plan.dwg", make_content("alice"))
    cluster.drain(0)
    cluster.apply_fault("heal", "site02")
    require(wait_until(lambda: cluster.query_json(0, "conflicts"), 60, 1), "the conflict is listed")
    cluster.drain()
    copy_name, = set(alice.list_directory()) - {"plan.dwg"}
    chosen_label = cluster.connect(0, "carol").read_label(copy_name)
    if not IS_CONTROL:
        handle = alice.open("plan.dwg", READ_WRITE)
        alice.read(handle)
        alice.write(handle, make_content("open writer"))
    if cluster.run_command(0, "conflicts", "resolve", cluster.query_json(0, "conflicts")[0]["id"], "--keep", "copy").returncode != 0:
        require(not IS_CONTROL, "the resolution succeeds")
        return
    if not IS_CONTROL:
        alice.close(handle)
    cluster.drain()
    check_equal(alice.read_label("plan.dwg"), chosen_label, "the content after a successful resolution")


run_scenario(run_test, "--sites", "2", "--no-delay")
