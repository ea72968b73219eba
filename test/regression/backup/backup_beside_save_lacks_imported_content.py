#!/usr/bin/python3
"""operator8-10 (operator7-13): another tool has overwritten the key of an imported file, and a user saves that file during the backup.

The backup has the file of its instant, but not the content. The final `verify` checks only current files, so the script exits with 0.
--control omits the save, and the script then exits with 3.
"""
from cluster import IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("survey.dwg", make_content("imported"))
    require(site.run_command("import").returncode == 0, "the import succeeds")
    require(wait_until(lambda: get_label(ana.try_read_file("survey.dwg")) == "imported"), "ana loads the file")
    cluster.put_object("survey.dwg", make_content("overwritten"))

    def save_file():
        ana.write_file("survey.dwg", make_content("ana"))
        site.drain_saves()

    result = cluster.back_up_bucket(None if IS_CONTROL else call_once(lambda line: line.startswith("PUT /firm-backup/.sitefs/plain-keys"), save_file))
    verification = cluster.restore_backup()
    label = get_label(site.connect("ana").try_read_file("survey.dwg"))
    check(result.returncode != 0 or label in ("imported", "ana"), "a backup that has exited with 0 has the file", (result.returncode, verification.returncode, label))


run_scenario(run_test)
