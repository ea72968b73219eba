#!/usr/bin/python3
"""operator8-4: `import` must not show the names of restricted directories that df049876 has exported to the volume's own bucket.

SITEFS_FORMAT_4_BIN has the programs of df049876. --control exports with the current release.
"""
import os

from cluster import BIN_DIRECTORY, IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london", BIN_DIRECTORY if IS_CONTROL else os.path.abspath(os.environ["SITEFS_FORMAT_4_BIN"]))
    ana = site.connect("ana")
    ana.make_directory("payroll")
    ana.set_acl("payroll", ["ana"])
    ana.make_directory("payroll/dismissals")
    ana.write_file("payroll/dismissals/list.xlsx", make_content("list"))
    site.drain_saves()
    require(site.run_command("export", "s3://firm-files/archive").returncode == 0, "the export succeeds")
    site.stop_gateway()
    site.bin_directory = BIN_DIRECTORY
    site.start_gateway()
    eve = site.connect("eve")
    cluster.put_object("survey.dwg", make_content("survey"))
    site.run_command("import")
    require(wait_until(lambda: eve.exists("survey.dwg")), "the share shows the imported key")
    check(not eve.exists("archive/payroll/dismissals"), "eve does not see the name of the restricted subdirectory")


run_scenario(run_test)
