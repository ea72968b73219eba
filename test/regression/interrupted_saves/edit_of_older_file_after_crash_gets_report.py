#!/usr/bin/python3
"""saves5-5: a gateway is killed and restarted. Another office then changes a file from before the crash. Ben, who has never
opened it, reads the current version and saves an incompressible edit.

Offices that take turns must get no report (C30, C36). --control does not kill the gateway.
"""
from testlib import IS_CONTROL, check, make_content, require, run_scenario, wait_until

PATH = "plan.dwg"


def run_test(cluster):
    ana = cluster.connect("site02", "ana")
    ana.write_file(PATH, make_content("version 1"))
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        cluster.apply_fault("kill", "site01")
        cluster.apply_fault("start", "site01")
    require(wait_until(lambda: cluster.try_drain("site01", 5)), "the gateway answers")
    ana.write_file(PATH, make_content("version 2", 3000))
    cluster.wait_for_convergence()
    ben = cluster.connect("site01", "ben")
    require(ben.read_label(PATH) == "version 2", "Ben loads the current version")
    ben.write_file(PATH, make_content("version 3"))
    cluster.drain("site01")
    wait_until(lambda: PATH in cluster.run_command("site01", "conflicts").stdout, 20, 0.5)
    report = cluster.run_command("site01", "conflicts").stdout
    check(PATH not in report, "the file has no report", report)


run_scenario(run_test, "--sites", "2", "--no-delay")
