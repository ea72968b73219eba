#!/usr/bin/python3
"""operator1-1: after an imported directory is deleted and then restored or made again, `import` writes into an unreported second directory with the old ACL.

--control: the directories are not deleted.
"""
import datetime

from cluster import (
    IS_CONTROL,
    SMBError,
    check,
    get_label,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("tower/plan.dwg", make_content("plan 1"))
    cluster.put_object("payroll/2026.csv", make_content("payroll 2026"))
    site.run_command("import")
    require(wait_until(lambda: len(ana.read_labels()) == 2), "both files are imported")
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    if not IS_CONTROL:
        ana.delete_tree("tower")
        ana.delete_tree("payroll")
        ana.make_directory("payroll")
    ana.set_acl("payroll", ["ana"])
    site.drain_saves()
    require(site.run_command("restore", "tower", "--at", restore_time).returncode == 0, "restore succeeds")
    site.drain_saves()
    cluster.put_object("tower/plan.dwg", make_content("plan 2"))
    cluster.put_object("payroll/2027.csv", make_content("payroll 2027"))
    require(site.run_command("import").returncode == 0, "the second import succeeds")
    wait_until(lambda: {"plan 2", "payroll 2027"} <= set(ana.read_labels().values()))
    site.run_command("conflicts")
    labels, eve_labels = ana.read_labels(), []
    for path in labels:
        try:
            eve_labels.append(get_label(site.connect("eve").read_file(path)))
        except SMBError as error:
            require(error.name == "STATUS_ACCESS_DENIED", f"{path}: {error.name}")
    check(labels.get("tower/plan.dwg") == "plan 2", "tower/plan.dwg has the new content of its key", labels)
    check("payroll/2027.csv" in labels, "the new key is imported into payroll")
    check("payroll 2027" not in eve_labels, "eve cannot read the new file of the restricted directory")


run_scenario(run_test)
