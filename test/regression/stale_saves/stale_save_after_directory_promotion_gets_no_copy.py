#!/usr/bin/python3
"""core5-1: after a colleague renames another directory onto the path, a stale save replaces that directory's file with no
conflict copy and no report, if the device has once read or written that file under its former path (B13, C28, C30, C31).

--control: the stale device has never opened the file of the promoted directory.
"""
from testlib import *


def run_test(cluster):
    ana, observer = cluster.connect("site01", "ana"), cluster.connect("site01")
    ben = cluster.connect("site02", "ben")
    roots = ["read", "written"]
    for root in roots:
        for path in (root, f"{root}/current", f"{root}/next"):
            ben.make_directory(path)
        ben.write_file(f"{root}/current/plan.dwg", make_content("revision A"))
        ben.write_file(f"{root}/next/plan.dwg", make_content("revision B"))
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        ana.read_file("read/next/plan.dwg")
        ana.read_file("written/next/plan.dwg")
        ana.write_file("written/next/plan.dwg", make_content("revision B", 2100))
    for root in roots:
        require(ana.read_label(f"{root}/current/plan.dwg") == "revision A", "ana's last load is of revision A")
    cluster.wait_for_convergence()
    for root in roots:
        ben.rename(f"{root}/current", f"{root}/archive")
        ben.rename(f"{root}/next", f"{root}/current")
    cluster.wait_for_convergence()
    for root in roots:
        ana.write_file(f"{root}/current/plan.dwg", make_content("edit of revision A"))
    cluster.wait_for_convergence()
    for root in roots:
        labels = observer.read_labels(root)
        check("revision B" in labels.values(), f"revision B has a name in {root}", labels)
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2")
