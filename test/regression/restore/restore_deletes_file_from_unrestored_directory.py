#!/usr/bin/python3
"""operator4-1 (O25, O28): `restore --delete-newer` deletes a file that existed at that time, in a directory that it does not restore.

--control: the file's directory gets an unused name.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0)
    for directory in "tower", "tower/sheets", "annex", "annex/sheets":
        alice.make_directory(directory)
    alice.write_file("annex/sheets/plan.dwg", make_content("plan"))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    new_path = "tower/annex" if IS_CONTROL else "tower/sheets"
    for source, destination in ("annex/sheets/plan.dwg", "annex/site.dwg"), ("tower/sheets", "tower/archive"), ("annex", new_path):
        alice.rename(source, destination)
        cluster.drain()
    alice.delete_tree(f"{new_path}/sheets")
    cluster.drain()
    cluster.run_command(0, "restore", "tower/sheets", "--at", restore_time, "--delete-newer")
    labels = get_labels(alice.read_tree())
    check("plan" in labels.values(), "the file that existed at that time is under some name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
