#!/usr/bin/python3
"""O54. A file or subdirectory is deleted, and its parent is then restricted. `import` publishes new content under the old ACL.

--control: nothing is deleted, so the client propagates the revocation.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    ana, eve = london.connect("ana"), london.connect("eve")
    ana.make_directory("hr")
    ana.set_acl("hr", ["ana", "eve"])
    london.drain_saves()
    for key in "hr/pay.csv", "hr/payroll/2026.csv":
        cluster.put_object(key, make_content("version 1"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: len(ana.read_labels()) == 2), "the files appear")
    if IS_CONTROL:
        for path in "hr/pay.csv", "hr/payroll":
            ana.set_acl(path, ["ana"])
    else:
        ana.delete("hr/pay.csv")
        ana.delete_tree("hr/payroll")
    london.drain_saves()
    ana.set_acl("hr", ["ana"])
    london.drain_saves()
    keys = ["hr/pay.csv", "hr/payroll/2027.csv"]
    for key in keys:
        cluster.put_object(key, make_content("SECRET"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: list(ana.read_labels().values()).count("SECRET") == 2), "the new contents appear")
    for key in keys:
        check_equal(get_label(eve.try_read_file(key)), "STATUS_ACCESS_DENIED", f"eve's read of {key}")


run_scenario(run_test)
