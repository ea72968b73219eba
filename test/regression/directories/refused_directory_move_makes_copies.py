#!/usr/bin/python3
"""core6-2: a refused move of a directory into itself leaves conflict copies of another directory's files (C36).

--control: the destination of the refused move is a path that no directory has had.
"""
from testlib import IS_CONTROL, SMBError, check, make_content, require, run_scenario


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    for directory in ("project", "project/old"):
        ana.make_directory(directory)
        ana.write_file(f"{directory}/plan.dwg", make_content(directory))
    ben.read_file("project/old/plan.dwg")
    ben.write_file("project/old/plan.dwg", make_content("edit of ben"))
    ana.rename("project/old", "archive")
    expected = ben.list_tree()
    try:
        ana.rename("project", "project/other" if IS_CONTROL else "project/old")
    except SMBError as error:
        print(f"the move fails with {error.name}")
    require(ana.exists("project/plan.dwg"), "the move is refused")
    cluster.wait_for_convergence()
    actual = cluster.connect("site02").list_tree()
    check(actual == expected, "the refused move changes no name", list(actual))


run_scenario(run_test, "--sites", "2")
