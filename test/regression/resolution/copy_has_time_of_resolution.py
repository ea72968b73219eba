#!/usr/bin/python3
"""admin-4: a version that a resolution kept later becomes a conflict copy again. It is listed as saved by its author at the time of the resolution.

--control: its author saves it under the name instead, before the reference time.
"""
import datetime
import time

from operator_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob, carol = cluster.connect(0), cluster.connect(1, "bob"), cluster.connect(2, "carol")
    cluster.apply_fault("partition", "site02", "site03")
    bob.write_file("plan.dwg", make_content("bob"))
    if not IS_CONTROL:
        alice.write_file("plan.dwg", make_content("alice"))
        cluster.drain(0)
    cluster.apply_fault("heal", "site02")
    cluster.drain(0, 1)
    time.sleep(2)
    reference_time = datetime.datetime.now(datetime.timezone.utc)
    if not IS_CONTROL:
        require(wait_until(lambda: cluster.query_json(0, "conflicts"), 60, 1), "the first conflict is listed")
        require(cluster.run_command(0, "conflicts", "resolve", cluster.query_json(0, "conflicts")[0]["id"], "--keep", "copy").returncode == 0, "the resolution succeeds")
        cluster.drain(0, 1)
        require(wait_until(lambda: not cluster.query_json(0, "conflicts"), 60, 1), "the first conflict is settled")
    carol.write_file("plan.dwg", make_content("carol"))
    cluster.apply_fault("heal", "site03")
    require(wait_until(lambda: cluster.query_json(0, "conflicts"), 60, 1), "the conflict is listed")
    cluster.drain()
    conflict, = cluster.query_json(0, "conflicts")
    print(conflict)
    require(alice.read_label(conflict["copy_path"]) == "bob", "the earlier version is the copy")
    check(datetime.datetime.fromisoformat(conflict["time"]) < reference_time, f"the copy was saved before {reference_time}", conflict["time"])


run_scenario(run_test, "--sites", "3", "--no-delay")
