#!/usr/bin/python3
"""saves5-5: a gateway is killed and restarted. Another office then changes a file from before the crash. Ben, who has never
opened it, reads the current version and saves an incompressible edit.

Offices that take turns must get no report (C30, C36). --control does not kill the gateway.
"""
from testlib import IS_CONTROL, check, make_content, require, run_scenario, wait_until

# A stall can delay the report beyond the wait for it, so three files have to pass.
PATHS = [f"plan{index}.dwg" for index in range(1 if IS_CONTROL else 3)]


def take_turns(cluster, ana, path):
    ana.write_file(path, make_content("version 2", 3000))
    cluster.wait_for_convergence()
    ben = cluster.connect("site01", "ben")
    require(ben.read_label(path) == "version 2", "Ben loads the current version")
    ben.write_file(path, make_content("version 3"))
    cluster.drain("site01")
    wait_until(lambda: path in cluster.run_command("site01", "conflicts").stdout, 20, 0.5)
    report = cluster.run_command("site01", "conflicts").stdout
    return check(path not in report, "the file has no report", report)


def run_test(cluster):
    ana = cluster.connect("site02", "ana")
    for path in PATHS:
        ana.write_file(path, make_content("version 1"))
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        cluster.apply_fault("kill", "site01")
        cluster.apply_fault("start", "site01")
    require(wait_until(lambda: cluster.try_drain("site01", 5)), "the gateway answers")
    all(take_turns(cluster, ana, path) for path in PATHS)


run_scenario(run_test, "--sites", "2", "--no-delay")
