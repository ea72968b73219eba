#!/usr/bin/python3
"""tree4-2 (operator10-5): `export --path` exits with 0 without the flushed saves of an open file whose directory has been renamed.

The export compares --path with the path that the draft had when it was stored. --control renames the directory before the file is opened.
"""
import time

from cluster import IS_CONTROL, READ_WRITE, check, get_label, make_content, require, run_scenario, wait_until


def rename_project(paris, ana):
    paris.connect("ben").rename("bid", "project")
    paris.drain_saves()
    require(wait_until(lambda: "project" in ana.list_directory("")), "london lists the new name")


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ana.make_directory("bid")
    ana.write_file("bid/ledger.mdb", make_content("yesterday"))
    london.drain_saves()
    require(wait_until(lambda: ben.exists("bid/ledger.mdb")), "paris has the file")
    if IS_CONTROL:
        rename_project(paris, ana)
    handle = ana.open("project/ledger.mdb" if IS_CONTROL else "bid/ledger.mdb", READ_WRITE, sharing=0)
    ana.read(handle)
    for index in range(3):
        ana.write(handle, make_content("today") + bytes(index))
        ana.flush(handle)
        time.sleep(2)
    if not IS_CONTROL:
        rename_project(paris, ana)
    london.drain_saves()
    exit_code = london.run_command("export", "--path", "project", f"{cluster.directory}/archive").returncode
    with open(f"{cluster.directory}/archive/ledger.mdb", "rb") as file:
        label = get_label(file.read())
    check(exit_code != 0 or label == "today", "the export has the last flushed save, or its exit code is not 0", (label, exit_code))


run_scenario(run_test)
