#!/usr/bin/python3
"""operator2-2: after a restored directory is renamed, `import` brings back the deleted one with the ACL from before a revocation.

--control: the directory is not deleted and restored.
"""
import datetime

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("payroll/2026.csv", make_content("payroll 2026"))
    site.run_command("import")
    require(wait_until(lambda: len(ana.read_labels()) == 1, 60), "the file is imported")
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    if not IS_CONTROL:
        ana.delete_tree("payroll")
        site.drain_saves()
        require(site.run_command("restore", "payroll", "--at", restore_time).returncode == 0, "restore succeeds")
    for path in ("payroll", "payroll/2026.csv"):
        ana.set_acl(path, ["ana"])
    ana.rename("payroll", "salaries")
    site.drain_saves()
    cluster.put_object("payroll/2027.csv", make_content("payroll 2027"))
    require(site.run_command("import").returncode == 0, "the second import succeeds")
    require(wait_until(lambda: "payroll 2027" in ana.read_labels().values(), 60), "the new key is imported")
    labels = ana.read_labels()
    check("salaries/2027.csv" in labels, "the new key appears in the renamed directory", labels)
    check(all(eve.try_read_file(path) == b"STATUS_ACCESS_DENIED" for path in labels), "eve can read no file")


run_scenario(run_test)
