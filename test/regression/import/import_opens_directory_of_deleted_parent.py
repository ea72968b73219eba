#!/usr/bin/python3
"""operator5-3 (O54): an imported directory that was moved into a restricted one, and deleted with it, returns open to everyone.

--control: the restricted parent is not deleted.
"""
from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("payroll/total.csv", make_content("2026"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"payroll/total.csv": "2026"}), "the file appears")
    ana.make_directory("hr")
    ana.set_acl("hr", ["ana"])
    ana.rename("payroll", "hr/salaries")
    site.drain_saves()
    require(eve.try_read_file("hr/salaries/total.csv") == b"STATUS_ACCESS_DENIED", "eve cannot read the file")
    ana.delete_tree("hr/salaries" if IS_CONTROL else "hr")
    site.drain_saves()
    for key in "payroll/total.csv", "payroll/2027.csv":
        cluster.put_object(key, make_content("SECRET"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: list(ana.read_labels().values()) == ["SECRET"] * 2), "both files appear")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths that eve reads")


run_scenario(run_test)
