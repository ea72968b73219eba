#!/usr/bin/python3
"""operator7-13 (G65, E1): an `import` during the documented backup hides the finding of its `verify --for-copy`, so it exits with 0 and lacks a file's content.

--control leaves out that import.
"""
from cluster import IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    cluster.put_object("plan.dwg", make_content("plan 1"))
    require(site.run_command("import").returncode == 0, "the first import succeeds")
    cluster.put_object("plan.dwg", make_content("plan 2"))

    def run_import():
        if not IS_CONTROL:
            require(site.run_command("import").returncode == 0, "the second import succeeds")

    on_request = call_once(lambda line: line.startswith("PUT /firm-backup/"), run_import)
    output = cluster.back_up_bucket(on_request).stdout
    require(on_request.was_called, "the backup has written an object")
    is_clean = "sitefs verify: exit 0" in output  # The harness's sitefs function prints the exit status instead of returning it.
    cluster.restore_backup()
    label = get_label(site.connect("ana").try_read_file("plan.dwg"))
    check(not is_clean or label in ("plan 1", "plan 2"), "a backup without findings restores plan.dwg", label)


run_scenario(run_test)
