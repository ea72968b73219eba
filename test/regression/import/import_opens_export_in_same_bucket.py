#!/usr/bin/python3
"""operator7-6 (G66, E11): an export to the volume's own bucket is accepted, and the next `import` shows restricted files to every user.

--control exports to another bucket.
"""
from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    ana.make_directory("payroll")
    ana.set_acl("payroll", ["ana"])
    ana.write_file("payroll/salaries.xlsx", make_content("salaries"))
    site.drain_saves()
    require(eve.try_read_file("payroll/salaries.xlsx") == b"STATUS_ACCESS_DENIED", "eve cannot read the original")
    site.run_command("export", "--sidecars", f"s3://{'firm-backup' if IS_CONTROL else 'firm-files'}/archive")
    cluster.put_object("survey.dwg", make_content("survey"))
    site.run_command("import")
    require(wait_until(lambda: eve.exists("survey.dwg")), "the share shows the imported key")
    label = get_label(eve.try_read_file("archive/payroll/salaries.xlsx"))
    check(label != "salaries", "eve cannot read the restricted content", label)


run_scenario(run_test)
