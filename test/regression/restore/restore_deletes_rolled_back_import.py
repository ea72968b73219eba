#!/usr/bin/python3
"""operator6-2 (O23, O25): the import of a key that has returned to an earlier version erases the times of the file's history.

A restore to the first import deletes the file. --control writes the first bytes as a new version.
"""
from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until
from operator_harness import mark_time

KEY = "survey/points.csv"


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")

    def run_import(expected_label):
        require(site.run_command("import").returncode == 0, "import succeeds")
        require(wait_until(lambda: ana.read_labels() == {KEY: expected_label}), f"the {expected_label} content appears")
        return mark_time()

    import_times = {}
    for label in "first", "second":
        version_id = cluster.put_object(KEY, make_content(label))
        import_times[label] = run_import(label)
    if IS_CONTROL:
        cluster.put_object(KEY, make_content("first"))
    else:
        cluster.delete_version(KEY, version_id)
    run_import("first")
    site.run_command("versions", KEY)  # Without this, both restores skip the file as expired.
    for label, import_time in import_times.items():
        exit_code = site.run_command("restore", "survey", "--at", import_time, "--delete-newer").returncode
        is_destroyed = label == "second" and not IS_CONTROL
        check_equal((exit_code, ana.read_labels()), (3, {KEY: "first"}) if is_destroyed else (0, {KEY: label}), f"the result of a restore to the {label} import")


run_scenario(run_test)
