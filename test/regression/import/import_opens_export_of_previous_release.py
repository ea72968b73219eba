#!/usr/bin/python3
"""operator8-4 (G66): `import` still shows every user the restricted files that df049876 has exported to the volume's own bucket.

SITEFS_FORMAT_4_BIN has the programs of df049876. --control exports with the current release.
"""
import os

from cluster import BIN_DIRECTORY, IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london", BIN_DIRECTORY if IS_CONTROL else os.path.abspath(os.environ["SITEFS_FORMAT_4_BIN"]))
    ana = site.connect("ana")
    ana.make_directory("payroll")
    ana.set_acl("payroll", ["ana"])
    ana.write_file("payroll/salaries.xlsx", make_content("salaries"))
    site.drain_saves()
    require(site.run_command("export", "s3://firm-files/archive").returncode == 0, "the export succeeds")
    site.stop_gateway()
    site.bin_directory = BIN_DIRECTORY
    site.start_gateway()
    eve = site.connect("eve")
    require(eve.try_read_file("payroll/salaries.xlsx") == b"STATUS_ACCESS_DENIED", "eve cannot read the original")
    cluster.put_object("survey.dwg", make_content("survey"))
    site.run_command("import")
    require(wait_until(lambda: eve.exists("survey.dwg")), "the share shows the imported key")
    label = get_label(eve.try_read_file("archive/payroll/salaries.xlsx"))
    check(label != "salaries", "eve cannot read the restricted content", label)


run_scenario(run_test)
