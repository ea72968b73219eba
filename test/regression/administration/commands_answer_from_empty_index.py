#!/usr/bin/python3
"""operator1-10: until the index is loaded after `rebuild-index`, `block` says that every site has confirmed, and `status PATH` that the file does not exist.

--control: the gateway restarts with its index.
"""
import threading

from operator_harness import IS_CONTROL, check, make_content, run_scenario, wait_until


def run_test(cluster):
    cluster.connect(0).write_file("plan.dwg", make_content("plan"))
    cluster.drain()
    if not wait_until(lambda: len(cluster.query_json(0, "status")["sites"]) == 2):
        raise RuntimeError("site01 does not list site02 within 30 s")
    cluster.apply_fault("stop", "site01")
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        cluster.run_command(0, "rebuild-index", "--no-compare")
    start = threading.Thread(target=cluster.apply_fault, args=("start", "site01"), daemon=True)  # It returns once the share is open.
    start.start()
    if not wait_until(lambda: cluster.run_command(0, "status", is_logged=False).returncode != 4):
        raise RuntimeError("the API of site01 does not answer within 30 s")
    result = cluster.run_command(0, "block", "mallory", "--timeout", "5s")
    cluster.connect(1, "mallory").write_file("note.txt", make_content("mallory is not blocked at site02"))
    check(result.returncode != 0, "`block` does not report that site02 has confirmed")
    check(cluster.run_command(0, "status", "plan.dwg").returncode != 5, "`status plan.dwg` does not report a missing path")
    cluster.apply_fault("heal", "site01")
    cluster.run_command(0, "resume", is_logged=False)
    start.join()


run_scenario(run_test, "--sites", "2", "--no-delay")
