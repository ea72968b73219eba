#!/usr/bin/python3
"""operator9-4 (operator7-20): a backup on MinIO exits with 0 and lacks the imported files beneath a prefix that has also been a key.

Another tool writes the key `survey`, and deletes it again. MinIO then lists nothing beneath `survey/`, but still serves those keys,
so `verify --for-copy` finds nothing. --control writes another key.
"""
from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("survey/levels.csv", make_content("levels"))
    require(site.run_command("import").returncode == 0, "the import succeeds")
    require(wait_until(lambda: ana.exists("survey/levels.csv")), "the file appears")
    key = "other" if IS_CONTROL else "survey"
    cluster.put_object(key, b"")
    cluster.delete_version(key, None)
    require(get_label(ana.try_read_file("survey/levels.csv")) == "levels", "the volume still serves the file")
    result = cluster.back_up_bucket()
    cluster.restore_backup()
    label = get_label(site.connect("ana").try_read_file("survey/levels.csv"))
    check(result.returncode != 0 or label == "levels", "a backup that has exited with 0 has the file", (result.returncode, label))


run_scenario(run_test)
