#!/usr/bin/python3
"""operator11-1 (F15, I18): during a rolling upgrade, bob renames alice's drawing in an upgraded office, and alice saves it with a backup.

The index of the office that still has the previous release then differs from the others, also after its upgrade. Needs SITEFS_FORMAT_5_BIN.
--control: alice renames the drawing herself.
"""
import os

import operator_harness
from operator_harness import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

operator_harness.OLD_BIN_DIRECTORY = os.path.abspath(os.environ["SITEFS_FORMAT_5_BIN"])


def run_test(cluster):
    cluster.restart_with_release("site01", is_old=False)
    alice, bob, carol = cluster.connect(0), cluster.connect(0, "bob"), cluster.connect(1, "carol")
    alice.write_file("draft.dwg", make_content("first"))
    cluster.drain(0)
    (alice if IS_CONTROL else bob).rename("draft.dwg", "plan.dwg")
    cluster.drain(0)
    alice.read_file("plan.dwg")
    alice.write_file("save1.tmp", make_content("second"))
    alice.rename("plan.dwg", "plan.bak")
    alice.rename("save1.tmp", "plan.dwg")
    cluster.drain(0)
    require(wait_until(lambda: carol.read_label("plan.dwg") == "second" and carol.exists("plan.bak"), 60), "site02 has the save")
    position = max(site["position"] for site in cluster.query_json(0, "status")["sites"])
    cluster.restart_with_release("site02", is_old=False)

    def get_report():
        return next(site for site in cluster.query_json(0, "status")["sites"] if site["name"] == "site02")

    require(wait_until(lambda: get_report()["position"] >= position, 60, 1), f"site02 reports a position from {position}")
    cluster.run_command(0, "status")
    check_equal(get_report()["has_different_digest"], False, "has_different_digest of site02")
    check_equal(cluster.run_command(0, "verify").returncode, 0, "exit code of verify")


run_scenario(run_test, "--sites", "2", "--no-delay", old_nodes=["init", "site01", "site02", "sequencer2"])
