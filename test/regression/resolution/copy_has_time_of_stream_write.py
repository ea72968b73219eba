#!/usr/bin/python3
"""admin-4: a version to which a colleague has added a named stream becomes a conflict copy. It is listed as saved by its author at the time of that change.

--control adds no stream.
"""
import datetime
import time

from operator_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob, carol = cluster.connect(0), cluster.connect(0, "bob"), cluster.connect(1, "carol")
    cluster.apply_fault("partition", "site02")
    bob.write_file("plan.dwg", make_content("bob"))
    cluster.drain(0)
    time.sleep(2)
    reference_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(2)
    if not IS_CONTROL:
        alice.write_file("plan.dwg:tag", b"red")
        cluster.drain(0)
    carol.write_file("plan.dwg", make_content("carol"))
    cluster.apply_fault("heal", "site02")
    require(wait_until(lambda: cluster.query_json(0, "conflicts"), 90, 1), "the conflict is listed")
    cluster.drain()
    conflict, = cluster.query_json(0, "conflicts")
    print(conflict)
    require(alice.read_label(conflict["copy_path"]) == "bob", "the earlier version is the copy")
    check(datetime.datetime.fromisoformat(conflict["time"]) < reference_time, f"the copy was saved before {reference_time}", conflict["time"])


run_scenario(run_test, "--sites", "2", "--no-delay")
