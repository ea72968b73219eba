#!/usr/bin/python3
"""core6-9: in an outage, one user edits a file, renames it, saves another and reuses the old name. Storing those
changes as part of a long backlog gives the renamed file another ID (S7).

--control: the old name is not reused.
"""
from testlib import IS_CONTROL, OPEN, check, make_content, run_scenario

DIRECTORIES = [f"project{index}" for index in range(800)]


def run_test(cluster):
    ana = cluster.connect("site01", "ana")
    for directory in DIRECTORIES:
        ana.make_directory(directory)
        ana.write_file(f"{directory}/plan.dwg", make_content("original"))
    cluster.drain()
    cluster.apply_fault("partition", "site01")
    for directory in DIRECTORIES:
        ana.write_file(f"{directory}/plan.dwg", make_content("edit"), OPEN)
        ana.rename(f"{directory}/plan.dwg", f"{directory}/issued.dwg")
        ana.write_file(f"{directory}/notes.txt", make_content("notes"))
        ana.write_file(f"{directory}/{'other' if IS_CONTROL else 'plan'}.dwg", make_content("new file"))
    expected = ana.list_tree()
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    actual = ana.list_tree()
    former_paths = {file_id: path for path, (_, file_id) in expected.items()}
    changes = [f"{path} has the ID of {former_paths.get(file_id, 'no file')}" for path, (_, file_id) in actual.items() if file_id != expected[path][1]]
    check(not changes, "every file keeps its ID", f"{len(changes)} changes, such as {changes[:4]}")


run_scenario(run_test, "--sites", "2", "--no-delay")
