#!/usr/bin/python3
"""An application crashes and leaves its lock file. After a colleague's save it rewrites the lock file, loads that version and saves: a conflict copy.

--control deletes the stale lock file first.
"""
from conflict_harness import *

PATH, LOCK_PATH = "project/report.docx", "project/~$report.docx"


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    alice.write_file(PATH, make_content("base"))
    alice.write_file(LOCK_PATH, b"alice, first run")
    alice.read_file(PATH)
    require(wait_until(lambda: bob.read_label(PATH) == "base"), "the file reaches the second site")
    bob.save_file(PATH, "bob")
    cluster.wait_for_convergence("project")
    if IS_CONTROL:
        alice.delete(LOCK_PATH)
    alice.write_file(LOCK_PATH, b"alice, second run")
    require(alice.read_label(PATH) == "bob", "alice loads the colleague's version")
    alice.save_file(PATH, "alice")
    alice.delete(LOCK_PATH)
    labels = cluster.wait_for_convergence("project")
    check(labels == {"report.docx": "alice"}, "an edit of the current version makes no copy", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
