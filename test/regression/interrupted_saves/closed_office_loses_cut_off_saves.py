#!/usr/bin/python3
"""operator1-4: after the steps of "Close an office", the cut-off saves that `drain --disconnect` made cannot be recovered.

--control: the gateway runs for 15 s after the drain.
"""
import time

from operator_harness import (
    IS_CONTROL,
    READ_WRITE,
    check,
    check_equal,
    get_labels,
    make_content,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    alice, content = cluster.connect(0), make_content("unflushed edit", 3 << 20)
    alice.write_file("plan.dwg", make_content("version 1"))
    cluster.drain()
    alice.write(alice.open("plan.dwg", READ_WRITE), content)
    check_equal(cluster.run_command(0, "drain", "--disconnect", "--timeout", "60s").returncode, 0, "drain succeeds")
    if IS_CONTROL:
        time.sleep(15)
    cluster.apply_fault("stop", "site01")
    check(wait_until(lambda: cluster.run_command(1, "retire", "site01", is_logged=False).returncode == 0, 90, 2), "retire succeeds without --force")
    cluster.drain(1)
    for report in cluster.query_json(1, "conflicts"):
        cluster.run_command(1, "conflicts", "recover", report["id"])
    tree = cluster.connect(1).read_tree()
    check(content in tree.values(), "the cut-off save is recovered at site02", get_labels(tree))


run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", 'store.upload_limit = "8 Mbit/s"')
