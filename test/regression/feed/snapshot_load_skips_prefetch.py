#!/usr/bin/python3
"""operator1-12: after catching up from a snapshot, a gateway never fetches the new versions of recently used files.

--control: the bucket has no snapshot, so the gateway replays the feed.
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
    bob = cluster.connect(1, "bob")
    bob.write_file("plan.dwg", make_content("version 1"))
    cluster.drain()
    check(wait_until(lambda: cluster.connect(0).read_label("plan.dwg") == "version 1"), "alice reads version 1")
    cluster.apply_fault("stop", "site01")
    bob.write_file("plan.dwg", make_content("version 2"))
    cluster.drain(1)
    if not IS_CONTROL:
        cluster.run_command(1, "import")  # It writes a snapshot.
    cluster.run_command(0, "rebuild-index")
    cluster.apply_fault("start", "site01")
    check(wait_until(lambda: cluster.query_json(0, "status", "plan.dwg")["is_cached"], 40, 1), "site01 fetches version 2 within 40 s")
    cluster.apply_fault("partition", "site01")
    check_equal(cluster.connect(0).read_label("plan.dwg"), "version 2", "the version that site01 serves in a later outage")


run_scenario(run_test, "--sites", "2", "--no-delay")
