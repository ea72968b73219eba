#!/usr/bin/python3
"""tools2-6: `import` gives a returning directory a conflict name because a user's file has its name, and reports that nowhere (O53).

--control: the directory was not imported and deleted before.
"""
from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    if not IS_CONTROL:
        cluster.put_object("reports/2026.csv", make_content("2026"))
        require(site.run_command("import").returncode == 0 and wait_until(ana.read_labels, 60), "the first key is imported")
        ana.delete_tree("reports")
    ana.write_file("reports", make_content("file"))
    site.drain_saves()
    cluster.put_object("reports/2027.csv", make_content("2027"))
    result = site.run_command("import")
    require(result.returncode == 0 and wait_until(lambda: len(ana.read_labels()) == 2, 60), "the key is imported")
    conflicts = site.run_command("conflicts").stdout
    check("findings: 0" not in result.stdout or "conflict import" in conflicts, "import or conflicts reports the changed name", ana.read_labels())


run_scenario(run_test)
