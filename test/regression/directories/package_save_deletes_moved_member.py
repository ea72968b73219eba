#!/usr/bin/python3
"""history8-2: a stale save of a package must not silently delete a file or directory that a colleague has moved into it.

ana reads or writes the file at its first path, and then loads the package. ben moves the file into the package at another office.
ana saves the package by a swap, without the new member. There is no fault.
--control: ana has never read or written the file.
"""
import json
import time

from testlib import IS_CONTROL, SMBError, check, make_content, require, run_scenario, wait_until


def delete_tree(client, path):
    for child in [*(f"{path}/{name}" for name in sorted(client.list_tree(path), reverse=True)), path]:
        try:
            client.delete(child)
        except SMBError as error:  # df049876 can make a conflict copy in the directory.
            require(error.name == "DIRECTORY_NOT_EMPTY", f"the delete of {child} succeeds: {error.name}")


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    moves = {"file": ("survey/photo.png", "Plan.pages/photo.png"), "directory": ("survey", "Plan.pages/survey"), "own-file": ("survey/photo.png", "Plan.pages/photo.png")}
    for root in moves:
        for path in root, f"{root}/survey", f"{root}/Plan.pages":
            ben.make_directory(path)
        ben.write_file(f"{root}/Plan.pages/index.xml", make_content("index 1"))
    cluster.wait_for_convergence()
    for root in moves:
        (ana if root == "own-file" and not IS_CONTROL else ben).write_file(f"{root}/survey/photo.png", make_content("photo"))
    cluster.wait_for_convergence()
    for root, (source, destination) in moves.items():
        if not IS_CONTROL:
            ana.read_file(f"{root}/survey/photo.png")
        require(list(ana.read_labels(f"{root}/Plan.pages").values()) == ["index 1"], "ana loads a package without the photo")
        ben.rename(f"{root}/{source}", f"{root}/{destination}")
        require(wait_until(lambda: ana.exists(f"{root}/{destination}")), "the move reaches site01")
    time.sleep(3)
    for root in moves:
        temporary = f"{root}/Plan.pages.sb-0000000a-AbCdEf"
        ana.make_directory(temporary)
        ana.make_directory(f"{temporary}/Plan.pages")
        ana.write_file(f"{temporary}/Plan.pages/index.xml", make_content("index 2"))
        ana.rename(f"{root}/Plan.pages", f"{temporary}/old")
        ana.rename(f"{temporary}/Plan.pages", f"{root}/Plan.pages")
        delete_tree(ana, temporary)
    time.sleep(5)
    cluster.wait_for_convergence()
    reports = json.loads(cluster.run_command("site01", "conflicts", "--auxiliary", "--json").stdout)
    for root in moves:
        labels = cluster.connect("site02").read_labels(root)
        own_reports = [(report["kind"], report["path"]) for report in reports if report["path"].startswith(root + "/") and "photo" in report["path"]]
        check("photo" in labels.values() or bool(own_reports), f"after the move of the {root}, the photo is in a file or a report", (labels, own_reports))


run_scenario(run_test, "--sites", "2")
