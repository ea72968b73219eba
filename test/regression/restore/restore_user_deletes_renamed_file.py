#!/usr/bin/python3
"""`restore PATH --user` deletes a colleague's file that the user only renamed or moved into PATH, and restores it nowhere.

--control: the user changes the files where they are.
"""
from operator_harness import *


def run_test(cluster):
    alice, mallory = cluster.connect(0, "alice"), cluster.connect(0, "mallory")
    for directory in ("inbox", "tower", "bridge"):
        alice.make_directory(directory)
    # Each case is the old path, the new path and the restored path.
    cases = [("inbox/survey.dwg", "tower/survey.dwg", "tower"), ("bridge/plan.dwg", "bridge/plan-b.dwg", "bridge/plan-b.dwg")]
    for old_path, new_path, _ in cases:
        alice.write_file(new_path if IS_CONTROL else old_path, make_content(f"alice's {old_path}"))
    cluster.drain()
    restore_time = mark_time()
    for old_path, new_path, restored_path in cases:
        if not IS_CONTROL:
            mallory.rename(old_path, new_path)
        mallory.read_file(new_path)
        mallory.write_file(new_path, make_content("damaged"))
        cluster.drain()
        result = cluster.run_command(0, "restore", restored_path, "--at", restore_time, "--user", "mallory")
        cluster.drain()
        labels = get_labels(cluster.connect(0, "admin").read_tree())
        is_skipped = result.returncode == 3 and new_path in labels
        check(f"alice's {old_path}" in labels.values() or is_skipped, f"{old_path} is restored under some name, or skipped", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
