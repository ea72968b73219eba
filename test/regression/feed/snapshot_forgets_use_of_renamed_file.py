#!/usr/bin/python3
"""core6-4: a site learns from a snapshot that a file in use was renamed. It no longer fetches that file's versions, and
an outage does not serve the cached one (B9, C11, C12).

--control: the bucket has no snapshot, so the gateway replays the feed.
"""
import json

from testlib import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file("draft.dwg", make_content("version 1"))
    cluster.wait_for_convergence()
    ana.read_file("draft.dwg")
    ana.disconnect()
    cluster.apply_fault("stop", "site01")
    ben.rename("draft.dwg", "plan.dwg")
    cluster.drain("site02")
    if not IS_CONTROL:
        require(cluster.run_command("site02", "import").returncode == 0, "the import writes a snapshot")
    require(cluster.run_command("site01", "rebuild-index").returncode == 0, "the index is removed")
    cluster.apply_fault("start", "site01")
    cluster.wait_for_convergence()
    ben.write_file("plan.dwg", make_content("version 2"))
    cluster.wait_for_convergence()
    # The harness puts warnings from standard error before the JSON.
    wait_until(lambda: json.loads(cluster.run_command("site01", "status", "--json", "plan.dwg").stdout.splitlines()[-1])["is_cached"], 10, 1)
    cluster.apply_fault("partition", "site01")
    label = ana.read_label("plan.dwg")
    check(label in ("version 1", "version 2"), "site01 serves a version of the file in an outage", label)


run_scenario(run_test, "--sites", "2", "--no-delay")
