#!/usr/bin/python3
"""A stale editor makes a temporary backup by server-side copy, recreates the directory, saves and deletes the backup.

The colleague's version needs a conflict copy (B3, B13, C28). --control omits the server-side copy.
"""
import time

from client_harness import (
    CREATE,
    IS_CONTROL,
    READ_WRITE,
    check,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run_test(server):
    author, editor = server.connect_all()
    author.make_directory("project")
    author.write_file("project/plan.dwg", make_content("base"))
    require(wait_until(lambda: editor.read_file("project/plan.dwg")), "the editor loads the base version")
    author.write_file("project/plan.dwg", make_content("author", 8192))
    require(wait_until(lambda: editor.get_metadata("project/plan.dwg").size == 8192), "the author's edit reaches site02")
    time.sleep(31)  # A delete of a version under 30 s old makes a copy by itself.
    source, backup = editor.open("project/plan.dwg"), editor.open("backup.dwg", READ_WRITE, CREATE)
    if not IS_CONTROL:
        editor.copy_ranges(source, backup, [(0, 0, 8192)])
    editor.close(source)
    editor.close(backup)
    editor.delete("project/plan.dwg")
    editor.delete("project")
    editor.make_directory("project")
    editor.write_file("project/plan.dwg", make_content("editor"))
    editor.delete("backup.dwg")
    labels = get_labels(server.wait_for_convergence())
    check("author" in labels.values(), "the author's edit has a name", labels)


run_scenario(run_test, "--sites", "2")
