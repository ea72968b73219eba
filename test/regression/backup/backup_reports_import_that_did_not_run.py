#!/usr/bin/python3
"""operator8-5: a gateway's conflict copy of an imported file makes a concurrent backup exit with 3 and blame an import that did not run.

--control saves over the imported file after the backup.
"""
from cluster import IS_CONTROL, call_once, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("survey.dwg", make_content("survey"))
    require(site.run_command("import").returncode == 0, "the import succeeds")
    require(wait_until(lambda: ana.exists("survey.dwg")), "the share shows the imported key")

    def save_over_import():
        ana.write_file("survey.dwg", make_content("ana"))
        site.drain_saves()

    result = cluster.back_up_bucket(None if IS_CONTROL else call_once(lambda line: "/firm-backup" in line, save_over_import))
    if IS_CONTROL:
        save_over_import()
    require(wait_until(lambda: ana.exists("survey (conflict import).dwg")), "both contents survive")
    check(result.returncode == 0, "the backup exits with 0", [line for line in result.stdout.splitlines() if line.startswith("import:")])


run_scenario(run_test)
