#!/usr/bin/python3
"""tools3-3 (B13, C17): two offices rename a file to one new archive name. If the second has undone and repeated its
rename, the edit that the first has archived is under no name.

--control renames only once.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

PATH, ARCHIVE_PATH = "hours.xlsx", "hours 12.xlsx"


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ana.write_file(PATH, make_content("first"))
    cluster.wait_for_convergence()
    cluster.apply_fault("partition", "site02")
    ana.write_file(PATH, make_content("edit"))
    ana.rename(PATH, ARCHIVE_PATH)
    ana.write_file("save.tmp", make_content("empty form"))
    ana.rename("save.tmp", PATH)
    cluster.drain("site01")
    if not IS_CONTROL:
        ben.rename(PATH, ARCHIVE_PATH)
        ben.rename(ARCHIVE_PATH, PATH)
    ben.rename(PATH, ARCHIVE_PATH)
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    labels = ana.read_labels()
    check("edit" in labels.values(), "the edit has a name", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
