#!/usr/bin/python3
"""tree3-4: a partitioned site deletes a directory that another has renamed. The directory comes back, but without doors.lck, which the
manual now calls a document. --control names the file doors.dat.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

NAME = "doors.dat" if IS_CONTROL else "doors.lck"


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.make_directory("draft")
    for name in NAME, "plan.dwg":
        ana.write_file(f"draft/{name}", make_content(name, 500))
    cluster.wait_for_convergence()
    cluster.apply_fault("partition", "site01")
    ben.rename("draft", "issued")
    cluster.drain("site02")
    for path in f"draft/{NAME}", "draft/plan.dwg", "draft":
        ana.delete(path)
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    time.sleep(5)
    cluster.wait_for_convergence()
    check_equal(ben.read_labels(), {"issued": None, f"issued/{NAME}": NAME, "issued/plan.dwg": "plan.dwg"}, "the renamed directory has both documents")


run_scenario(run_test, "--sites", "2", "--no-delay")
