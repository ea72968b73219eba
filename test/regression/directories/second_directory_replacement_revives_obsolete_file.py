#!/usr/bin/python3
"""clients10-10: a user reads a colleague's tree, and replaces it by a delete and a copy. Later the same user replaces only its subdirectory.

Nobody else has changed anything, so there must be no conflict copy. --control replaces the whole tree both times.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

ARRIVAL_WINDOW_SECONDS = 33


def create_tree(client, directories, label):
    for directory in directories:
        client.make_directory(directory)
    client.write_file("export/sheets/plan.dwg", make_content(label))


def replace_tree(client, directories, label):
    for path in "export/sheets/plan.dwg", *reversed(directories):
        client.delete(path)
    create_tree(client, directories, label)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    directories = ["export", "export/sheets"]
    create_tree(ana, directories, "first")
    cluster.wait_for_convergence()
    ben.read_labels()
    time.sleep(ARRIVAL_WINDOW_SECONDS)
    replace_tree(ben, directories, "second")
    cluster.wait_for_convergence()
    check_equal(ben.read_labels("export/sheets"), {"plan.dwg": "second"}, "the first replacement makes no copy")
    replace_tree(ben, directories if IS_CONTROL else directories[1:], "third")
    cluster.wait_for_convergence()
    check_equal(ben.read_labels("export/sheets"), {"plan.dwg": "third"}, "the second replacement makes no copy")


run_scenario(run_test, "--sites", "2", "--no-delay")
