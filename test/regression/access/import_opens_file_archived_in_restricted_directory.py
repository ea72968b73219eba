#!/usr/bin/python3
"""feed5-1 (O54): a rewritten key loses the restriction that its file inherits, if the file was moved to a subdirectory and an open file took its name.

--control: the restriction is stored on the file too.
"""
from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("hr/salaries.csv", make_content("2026"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"hr/salaries.csv": "2026"}), "the file appears")
    ana.set_acl("hr", ["ana"])
    if IS_CONTROL:
        ana.set_acl("hr/salaries.csv", ["ana"])
    ana.write_file("template.csv", make_content("template"))
    ana.make_directory("hr/archive")
    ana.rename("hr/salaries.csv", "hr/archive/salaries.csv")
    site.drain_saves()
    require(eve.try_read_file("hr/archive/salaries.csv") == b"STATUS_ACCESS_DENIED", "eve cannot read the file")
    ana.rename("template.csv", "hr/salaries.csv")
    site.drain_saves()
    cluster.put_object("hr/salaries.csv", make_content("SECRET"))
    require(site.run_command("import").returncode in (0, 3), "import ends")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the new content appears")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths at which eve reads the rewritten key")


run_scenario(run_test)
