#!/usr/bin/python3
"""operator6-8 (O54, A12): a rewritten key is open to all if its file was renamed, saved by temporary file and then restricted.

--control saves in place.
"""
from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana, eve = site.connect("ana"), site.connect("eve")
    cluster.put_object("plan.dwg", make_content("first"))
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: ana.read_labels() == {"plan.dwg": "first"}), "the file appears")
    ana.rename("plan.dwg", "vault.dwg")
    site.drain_saves()
    ana.write_file("vault.dwg" if IS_CONTROL else "sav1.tmp", make_content("edited"))
    if not IS_CONTROL:
        ana.rename("vault.dwg", "vault.bak")
        ana.rename("sav1.tmp", "vault.dwg")
    site.drain_saves()
    ana.set_acl("vault.dwg", ["ana"])
    site.drain_saves()
    cluster.put_object("plan.dwg", make_content("SECRET"))
    require(site.run_command("import").returncode in (0, 3), "import ends")
    require(wait_until(lambda: "SECRET" in ana.read_labels().values()), "the new content appears")
    check_equal([path for path in ana.read_labels() if get_label(eve.try_read_file(path)) == "SECRET"], [], "the paths at which eve reads the rewritten key")


run_scenario(run_test)
