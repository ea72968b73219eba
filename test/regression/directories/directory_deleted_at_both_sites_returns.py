#!/usr/bin/python3
"""tree3-1: one site renames a directory and then deletes it, and a partitioned site deletes it by its old name.

Both deletes were acknowledged, so no directory may remain. --control omits the rename.
"""
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario

ARRIVAL_WINDOW_SECONDS = 33


def delete_tree(client, path):
    for name in "details/section.dwg", "details", "empty", "plan.dwg":
        client.delete(f"{path}/{name}")
    client.delete(path)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    for parent in "deleted", "reused":
        for suffix in "", "/draft", "/draft/details", "/draft/empty":
            ana.make_directory(parent + suffix)
        for name in "plan.dwg", "details/section.dwg":
            ana.write_file(f"{parent}/draft/{name}", make_content(name))
    cluster.wait_for_convergence()
    time.sleep(ARRIVAL_WINDOW_SECONDS)
    cluster.apply_fault("partition", "site01")
    for parent in "deleted", "reused":
        if not IS_CONTROL:
            ben.rename(f"{parent}/draft", f"{parent}/issued")
        delete_tree(ben, f"{parent}/draft" if IS_CONTROL else f"{parent}/issued")
        delete_tree(ana, f"{parent}/draft")
    ben.make_directory("reused/issued")
    ben.write_file("reused/issued/new.dwg", make_content("new"))
    cluster.drain("site02")
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    time.sleep(5)
    cluster.wait_for_convergence()
    check_equal(ben.read_labels("deleted"), {}, "the directory stays deleted")
    check_equal(ben.read_labels("reused"), {"issued": None, "issued/new.dwg": "new"}, "only the new directory exists")
    print(cluster.run_command("site02", "conflicts").stdout)


run_scenario(run_test, "--sites", "2", "--no-delay")
