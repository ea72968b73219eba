#!/usr/bin/python3
"""O25, O28. `restore --delete-newer` deletes a file that existed at that time, if a directory rename has brought it to the path.

--control: the file is moved by itself, not with its directory.
"""
from operator_harness import *


def run_test(cluster):
    alice = cluster.connect(0)
    for directory, name in ("issued", "plan.dwg"), ("revised", "section.dwg"):
        alice.make_directory(directory)
        alice.write_file(f"{directory}/{name}", make_content(name))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    alice.rename("issued", "superseded")
    if IS_CONTROL:
        alice.make_directory("issued")
        alice.rename("revised/section.dwg", "issued/section.dwg")
    else:
        alice.rename("revised", "issued")
    cluster.drain()
    cluster.run_command(0, "restore", "issued", "--at", restore_time, "--delete-newer")
    labels = get_labels(alice.read_tree())
    check("section.dwg" in labels.values(), "the file that existed at that time is under some name", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
