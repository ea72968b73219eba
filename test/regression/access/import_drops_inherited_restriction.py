#!/usr/bin/python3
"""operator5-2 (O54): a rewritten key of a deleted file loses the restriction that the file inherited, if a user makes its directory again.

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
    site.drain_saves()
    require(eve.try_read_file("hr/salaries.csv") == b"STATUS_ACCESS_DENIED", "eve cannot read the file")
    ana.delete_tree("hr")
    site.drain_saves()
    eve.make_directory("hr")
    site.drain_saves()
    cluster.put_object("hr/salaries.csv", make_content("SECRET"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the file returns")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths at which eve reads the rewritten key")


run_scenario(run_test)
