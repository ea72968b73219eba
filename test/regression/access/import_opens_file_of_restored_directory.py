#!/usr/bin/python3
"""operator2-1: in a restored directory, `import` undoes the revocation of a file that was then renamed or deleted.

--control: the directory is not deleted and restored.
"""
import datetime

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

KEYS = ("payroll/renamed.csv", "payroll/deleted.csv")


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    for key in KEYS:
        cluster.put_object(key, make_content("version 1"))
    site.run_command("import")
    require(wait_until(lambda: len(ana.read_labels()) == len(KEYS), 60), "both files are imported")
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    if not IS_CONTROL:
        ana.delete_tree("payroll")
        site.drain_saves()
        require(site.run_command("restore", "payroll", "--at", restore_time).returncode == 0, "restore succeeds")
    for key in KEYS:
        ana.set_acl(key, ["ana"])
    site.drain_saves()
    ana.rename("payroll/renamed.csv", "payroll/2026.csv")
    ana.delete("payroll/deleted.csv")
    site.drain_saves()
    for key in KEYS:
        cluster.put_object(key, make_content("version 2"))
    require(site.run_command("import").returncode == 0, "the second import succeeds")
    require(wait_until(lambda: all(ana.read_labels().get(key) == "version 2" for key in KEYS), 60), "both files return")
    labels = eve.read_labels()
    for key in KEYS:
        check_equal(labels[key], "STATUS_ACCESS_DENIED", f"eve's read of {key}")


run_scenario(run_test)
