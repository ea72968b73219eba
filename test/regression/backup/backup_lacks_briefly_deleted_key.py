#!/usr/bin/python3
"""operator9-11: an imported file's key is deleted before a backup copies the plain keys, and undeleted before its last check.

Neither manifest shows that, so the backup exits with 0. --control leaves the delete marker.
"""
import re

from cluster import IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario

KEY = "survey.dwg"


def run_test(cluster):
    site = cluster.add_site("london")
    cluster.put_object(KEY, make_content("imported"))
    require(site.run_command("import").returncode == 0, "the import succeeds")

    def remove_delete_marker():
        if not IS_CONTROL:
            cluster.delete_version(KEY, next(version_id for _, version_id, is_marker in cluster.list_versions(KEY) if is_marker))

    delete_key = call_once(lambda line: re.match(r"GET /firm-files/?\?", line) and ".sitefs" not in line, lambda: cluster.delete_version(KEY, None))
    undelete_key = call_once(lambda line: delete_key.was_called and ".sitefs/entries" in line, remove_delete_marker)
    exit_code = cluster.back_up_bucket(lambda line: (delete_key(line), undelete_key(line))).returncode
    require(undelete_key.was_called, "the backup lists the plain keys and then the entries")
    cluster.restore_backup(settle_seconds=1)
    label = get_label(site.connect("ana").try_read_file(KEY))
    check(exit_code != 0 or label == "imported", "a backup that has exited with 0 has the file", (exit_code, label))


run_scenario(run_test)
