#!/usr/bin/python3
"""clients10-6: a partitioned office deletes one file, moves another out, and renames their directory. Another office deletes that directory.

Neither office has kept those two files in the directory, so they must not come back there. --control partitions the other office instead.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

ARRIVAL_WINDOW_SECONDS = 33
NAMES = ["plan.dwg", "obsolete.dwg", "fees.xlsx"]


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.make_directory("draft")
    ana.make_directory("internal")
    for name in NAMES:
        ana.write_file(f"draft/{name}", make_content(name))
    cluster.wait_for_convergence()
    time.sleep(ARRIVAL_WINDOW_SECONDS)
    partitioned_site, connected_site = ("site01", "site02") if IS_CONTROL else ("site02", "site01")
    cluster.apply_fault("partition", partitioned_site)
    ben.delete("draft/obsolete.dwg")
    ben.rename("draft/fees.xlsx", "internal/fees.xlsx")
    ben.rename("draft", "issued")
    for name in NAMES:
        ana.delete(f"draft/{name}")
    ana.delete("draft")
    cluster.drain(connected_site)
    cluster.apply_fault("heal", partitioned_site)
    cluster.wait_for_convergence()
    time.sleep(5)
    cluster.wait_for_convergence()
    check_equal([name for name in NAMES[1:] if ben.exists(f"issued/{name}")], [], "the files that both offices removed stay out of the directory")
    print(ben.read_labels())


run_scenario(run_test, "--sites", "2", "--no-delay")
