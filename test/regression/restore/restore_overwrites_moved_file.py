#!/usr/bin/python3
"""O25, O26. `restore --delete-newer` removes a file that was moved in over another, and restores it nowhere.

--control: the moved file replaces no file.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0, "alice")
    for path in "inbox/survey.dwg", "tower/plan.dwg":
        alice.make_directory(path.split("/")[0])
        alice.write_file(path, make_content(path))
    cluster.drain()
    restore_time = mark_time()
    alice.rename("inbox/survey.dwg", "tower/other.dwg" if IS_CONTROL else "tower/plan.dwg", replace=True)
    cluster.drain()
    cluster.run_command(0, "restore", "tower", "--at", restore_time, "--delete-newer")
    labels = get_labels(alice.read_tree())
    check("inbox/survey.dwg" in labels.values(), "the survey still has a name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
