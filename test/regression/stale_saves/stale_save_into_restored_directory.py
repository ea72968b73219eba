#!/usr/bin/python3
"""lead-17 (B13): an editor loads a file, and a colleague saves it. Its directory is deleted and restored, and the editor saves.

The colleague's version needs a conflict copy. --control omits the delete and the restore.
"""
import datetime
import time

from testlib import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    editor, colleague = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    colleague.make_directory("project")
    colleague.write_file("project/plan.dwg", make_content("original"))
    cluster.wait_for_convergence()
    editor.read_file("project/plan.dwg")
    colleague.write_file("project/plan.dwg", make_content("colleague"))
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        time.sleep(1)
        instant = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(1)
        colleague.delete("project/plan.dwg")
        colleague.delete("project")
        cluster.wait_for_convergence()
        result = cluster.run_command("site02", "restore", "project", "--at", instant)
        check(result.returncode == 0, "the restore succeeds", result.stdout)
        cluster.wait_for_convergence()
    time.sleep(33)  # A version that has just arrived gets a copy without a load record.
    editor.write_file("project/plan.dwg", make_content("editor"))
    cluster.wait_for_convergence()
    labels = colleague.read_labels("project")
    check(sorted(labels.values()) == ["colleague", "editor"], "both edits have a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
