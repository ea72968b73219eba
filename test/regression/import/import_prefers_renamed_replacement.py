#!/usr/bin/python3
"""tools2-5: `import` puts a new key into an open directory that had its prefix's name between two imports, although a
restricted directory has that name now (O54; docs/migration.md: "deleted and made again").

--control: the open directory never has that name.
"""
from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("hr/2026.csv", make_content("2026"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"hr/2026.csv": "2026"}), "the file appears")
    ana.set_acl("hr", ["ana"])
    ana.delete_tree("hr")
    site.drain_saves()
    first_name = "other" if IS_CONTROL else "hr"
    eve.make_directory(first_name)
    site.drain_saves()
    eve.rename(first_name, "handbook")
    site.drain_saves()
    ana.make_directory("hr")
    ana.set_acl("hr", ["ana"])
    site.drain_saves()
    cluster.put_object("hr/2027.csv", make_content("SECRET"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the new file appears")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths at which eve reads the new key")


run_scenario(run_test)
