#!/usr/bin/python3
"""clients10-4 (C17): in a store outage, one office renames "current" to "issued". Another deletes "current" and makes it again with new drawings.

"issued" must hold the issued drawings, and "current" the new ones. --control leaves the deleting office connected.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

ARRIVAL_WINDOW_SECONDS = 33
NAMES = ["plan.dwg", "section.dwg"]


def make_drawings(client, label):
    client.make_directory("current")
    for name in NAMES:
        client.write_file(f"current/{name}", make_content(f"{label} {name}"))


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    make_drawings(ana, "issued")
    cluster.wait_for_convergence()
    ben.read_labels()
    time.sleep(ARRIVAL_WINDOW_SECONDS)
    cluster.apply_fault("partition", "site02", *([] if IS_CONTROL else ["site01"]))
    ben.rename("current", "issued")
    for name in NAMES:
        ana.delete(f"current/{name}")
    ana.delete("current")
    make_drawings(ana, "draft")
    time.sleep(5)
    cluster.apply_fault("heal", "site01")
    cluster.drain("site01")
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    time.sleep(5)
    cluster.wait_for_convergence()
    expected = {"current": None, "issued": None}
    for name in NAMES:
        expected.update({f"current/{name}": f"draft {name}", f"issued/{name}": f"issued {name}"})
    check_equal(ben.read_labels(), expected, "each directory has its own drawings")
    print(cluster.run_command("site02", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")
