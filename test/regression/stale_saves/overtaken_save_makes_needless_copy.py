#!/usr/bin/python3
"""A user reloads a file and saves by backup. A colleague's save arrives between the two renames, and the version that both edited gets a conflict copy.

--control lets the colleague's save arrive before the first rename.
"""
from conflict_harness import *

PATH, BACKUP_PATH, TEMPORARY_PATH = "project/plan.dwg", "project/plan.bak", "project/sav1F2.tmp"


def run_test(cluster):
    alice, bob, carol = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "carol")
    observer = cluster.connect(0, "observer")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base"))
    require(wait_until(lambda: bob.read_label(PATH) == "base"), "the file reaches the second site")
    bob.write_file(PATH, make_content("bob"))
    require(wait_until(lambda: observer.read_label(PATH) == "bob"), "bob's save reaches the first site")
    require(alice.read_label(PATH) == "bob" and carol.read_label(PATH) == "bob", "alice and carol load bob's version")
    alice.write_file(TEMPORARY_PATH, make_content("alice"))
    if not IS_CONTROL:
        alice.rename(PATH, BACKUP_PATH)
    carol.write_file(PATH, make_content("carol"))
    require(wait_until(lambda: observer.read_label(PATH) == "carol"), "carol's save reaches the first site")
    if IS_CONTROL:
        alice.rename(PATH, BACKUP_PATH)
    alice.rename(TEMPORARY_PATH, PATH, replace=True)
    labels = cluster.wait_for_convergence("project")
    documents = sorted(label for name, label in labels.items() if name.endswith(".dwg"))
    require({"alice", "carol"} <= set(documents), "both edits survive")
    check(documents == ["alice", "carol"], "the version that both edited gets no copy", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
