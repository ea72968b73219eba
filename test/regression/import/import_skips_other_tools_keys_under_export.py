#!/usr/bin/python3
"""operator8-3: after one export to a prefix that another tool also writes, `import` ignores that tool's keys and exits with 0.

--control omits the export.
"""
from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("exchange/survey.dwg", make_content("first"))
    require(site.run_command("import").returncode == 0, "the first import succeeds")
    ana.make_directory("issued")
    ana.write_file("issued/plan.pdf", make_content("plan"))
    site.drain_saves()
    if not IS_CONTROL:
        require(site.run_command("export", "--path", "issued", "s3://firm-files/exchange").returncode == 0, "the export succeeds")
    cluster.put_object("exchange/survey.dwg", make_content("second"))
    cluster.put_object("exchange/levels.csv", make_content("levels"))
    result = site.run_command("import")

    def read_labels():
        return [get_label(ana.try_read_file(f"exchange/{name}")) for name in ("survey.dwg", "levels.csv")]

    check(result.returncode != 0 or wait_until(lambda: read_labels() == ["second", "levels"], 15), "an import that exits with 0 has the other tool's writes", read_labels())


run_scenario(run_test)
