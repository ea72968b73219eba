#!/usr/bin/python3
"""operator5-7 (O54): a rewritten key loses the restriction of its file if an open file was renamed over that.

--control deletes the restricted file first.
"""
from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("salaries.csv", make_content("2026"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"salaries.csv": "2026"}), "the file appears")
    ana.set_acl("salaries.csv", ["ana"])
    ana.write_file("template.csv", make_content("template"))
    site.drain_saves()
    if IS_CONTROL:
        ana.delete("salaries.csv")
        site.drain_saves()
    ana.rename("template.csv", "salaries.csv", replace=True)
    site.drain_saves()
    cluster.put_object("salaries.csv", make_content("SECRET"))
    require(site.run_command("import").returncode in (0, 3), "import ends")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the new content appears")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths at which eve reads the rewritten key")


run_scenario(run_test)
