#!/usr/bin/python3
"""operator1-11: `drain --disconnect --timeout 3s` does not return while the gateway waits for its index.

--control: the gateway restarts with its index.
"""
import subprocess
import threading

from operator_harness import IS_CONTROL, check, make_content, run_scenario, wait_until


def run_test(cluster):
    cluster.connect(0).write_file("plan.dwg", make_content("plan"))
    cluster.drain()
    cluster.apply_fault("stop", "site01")
    cluster.apply_fault("partition", "site01")
    if not IS_CONTROL:
        cluster.run_command(0, "rebuild-index", "--no-compare")
    start = threading.Thread(target=cluster.apply_fault, args=("start", "site01"), daemon=True)  # It returns once the share is open.
    start.start()
    if not wait_until(lambda: cluster.run_command(0, "status", is_logged=False).returncode != 4):
        raise RuntimeError("the API of site01 does not answer within 30 s")
    try:
        cluster.run_command(0, "drain", "--disconnect", "--timeout", "3s", timeout=40)
    except subprocess.TimeoutExpired:
        check(False, "drain with --timeout 3s returns within 40 s")
    cluster.apply_fault("heal", "site01")
    cluster.run_command(0, "resume", is_logged=False)
    start.join()


run_scenario(run_test, "--sites", "2", "--no-delay")
