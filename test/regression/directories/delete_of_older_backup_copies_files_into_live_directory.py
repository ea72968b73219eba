#!/usr/bin/python3
"""clients9-1: one user reads a directory, twice replaces it and keeps a numbered backup, and then deletes the older backup.

Nobody else edits, so no conflict copy is due (C24, C27). --control deletes the first backup before the second replacement.
"""
from client_harness import IS_CONTROL, check_equal, get_labels, make_content, run_scenario

FILE_NAMES = [f"sheet{index}.dwg" for index in range(20)]


def write_project(client, revision):
    client.make_directory("tower")
    for name in FILE_NAMES:
        client.write_file(f"tower/{name}", make_content(f"{name} revision {revision}"))


def run_test(server):
    author, editor = server.connect(0), server.connect(0)
    write_project(author, 0)
    for revision in 1, 2:
        editor.read_tree("tower")
        editor.rename("tower", f"tower v{revision}")
        write_project(editor, revision)
        if revision == (1 if IS_CONTROL else 2):
            editor.delete_tree("tower v1")
    copies = {path: label for path, label in get_labels(server.wait_for_convergence()).items() if "conflict" in path}
    check_equal(copies, {}, "the delete of a backup that the user has read makes no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
