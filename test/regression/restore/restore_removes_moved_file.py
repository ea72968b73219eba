#!/usr/bin/python3
"""O25, O26. `restore` removes a moved file from its new path although it restores it nowhere.

--control: the moved file replaces no file, and nothing takes its old name.
"""
from operator_harness import *


def run_test(cluster):
    alice, mallory = cluster.connect(0, "alice"), cluster.connect(0, "mallory")
    for directory in "inbox", "tower", "bridge", "dam":
        alice.make_directory(directory)
    for path in "inbox/survey.dwg", "tower/plan.dwg", "bridge/notes", "dam/log.txt":
        alice.write_file(path, make_content(path))
        mallory.read_file(path)
    cluster.drain()
    restore_time = mark_time()
    mallory.rename("inbox/survey.dwg", "tower/other.dwg" if IS_CONTROL else "tower/plan.dwg", replace=True)
    mallory.rename("bridge/notes", "bridge/notes.txt")
    mallory.rename("dam/log.txt", "dam/log-2026.txt")
    cluster.drain()
    if not IS_CONTROL:
        mallory.make_directory("bridge/notes")
        alice.write_file("dam/log.txt", make_content("a new log"))
        cluster.drain()
    for restored_path, label in ("tower", "inbox/survey.dwg"), ("bridge", "bridge/notes"), ("dam", "dam/log.txt"):
        cluster.run_command(0, "restore", restored_path, "--at", restore_time, "--user", "mallory")
        labels = get_labels(alice.read_tree())
        check(label in labels.values(), f"alice's {label} still has a name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
