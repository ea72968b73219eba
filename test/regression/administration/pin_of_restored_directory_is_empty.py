#!/usr/bin/python3
"""operator1-9: the pin of a directory that was deleted and restored is listed but covers nothing, and a second `pin` returns at once with 0 files.

--control: only the file is deleted and restored.
"""
from operator_harness import IS_CONTROL, check, make_content, mark_time, run_scenario, wait_until


def run_test(cluster):
    alice = cluster.connect(0)
    alice.make_directory("tower")
    alice.write_file("tower/plan.dwg", make_content("plan"))
    cluster.drain()
    check(wait_until(lambda: cluster.run_command(1, "pin", "tower").returncode == 0), "the first pin succeeds")
    restore_time = mark_time()
    alice.delete("tower/plan.dwg")
    if not IS_CONTROL:
        alice.delete("tower")
    cluster.drain()
    cluster.run_command(0, "restore", "tower", "--at", restore_time)
    alice.write_file("tower/model.rvt", make_content("model", 3 << 20))
    cluster.drain()
    check(wait_until(lambda: (cluster.query_json(1, "status", "tower/model.rvt") or {}).get("is_cached"), 30, 1), "site02 fetches a new file of the pinned path")
    cluster.run_command(1, "pin")
    check("2 files" in cluster.run_command(1, "pin", "tower").stdout, "`pin tower` waits for both files")


run_scenario(run_test, "--sites", "2", "--no-delay")
