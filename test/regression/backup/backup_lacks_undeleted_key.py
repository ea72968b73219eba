#!/usr/bin/python3
"""operator9-11 (operator8-10): an imported file's key is deleted, and the administrator removes the delete marker while the next backup runs.

That is the remedy which `verify --for-copy` names. The backup has copied the plain keys by then, but its last check sees only the live
bucket, so it exits with 0. --control removes the marker before the backup.
"""
from cluster import IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    cluster.put_object("survey.dwg", make_content("imported"))
    require(site.run_command("import").returncode == 0, "the import succeeds")
    cluster.delete_version("survey.dwg", None)
    require("remove the delete marker" in site.run_command("verify", "--for-copy").stdout, "verify names the remedy")

    def remove_delete_marker():
        cluster.delete_version("survey.dwg", next(version_id for _, version_id, is_marker in cluster.list_versions("survey.dwg") if is_marker))

    if IS_CONTROL:
        remove_delete_marker()
    result = cluster.back_up_bucket(call_once(lambda line: not IS_CONTROL and ".sitefs/entries" in line, remove_delete_marker))
    cluster.restore_backup()
    label = get_label(site.connect("ana").try_read_file("survey.dwg"))
    check(result.returncode != 0 or label == "imported", "a backup that has exited with 0 has the file", (result.returncode, label))


run_scenario(run_test)
