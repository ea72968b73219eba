#!/usr/bin/python3
"""operator5-5 (O25): `restore --delete-newer` deletes a file that came from outside the path in two steps and replaced a renamed file.

--control: it replaces no file.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0)
    for directory in "tower", "inbox":
        alice.make_directory(directory)
    alice.write_file("tower/draft.dwg", make_content("draft"))
    alice.write_file("inbox/survey.dwg", make_content("survey"))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    for source, destination in (("tower/draft.dwg", "tower/unused.dwg" if IS_CONTROL else "tower/plan.dwg"), ("inbox/survey.dwg", "tower/survey.dwg"),
                                ("tower/survey.dwg", "tower/plan.dwg")):
        alice.rename(source, destination, replace=True)
        cluster.drain()
    cluster.run_command(0, "restore", "tower", "--at", restore_time, "--delete-newer")
    labels = get_labels(alice.read_tree())
    check("survey" in labels.values(), "the file that existed at that time is under some name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
