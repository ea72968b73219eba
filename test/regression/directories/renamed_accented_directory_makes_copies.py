#!/usr/bin/python3
"""C36, S29. After the rename of a directory whose name has an accent, a sole user who opens and saves a file in it gets a conflict copy.

--control: the directory's name is ASCII.
"""
from testlib import *


def run_test(cluster):
    directory = "Plaene" if IS_CONTROL else "Pläne"
    renamed = f"{directory} 2027"
    ana = cluster.connect("site01", "ana")
    ana.make_directory(directory)
    for name in "overwritten.dwg", "replaced.dwg", "updated.dwg":
        ana.write_file(f"{directory}/{name}", make_content("first"))
    cluster.drain()
    ana.rename(directory, renamed)
    cluster.drain()

    ana.read_file(f"{renamed}/overwritten.dwg")
    ana.write_file(f"{renamed}/overwritten.dwg", make_content("second"))
    ana.read_file(f"{renamed}/replaced.dwg")
    ana.write_file(f"{renamed}/new.tmp", make_content("second"))
    ana.rename(f"{renamed}/new.tmp", f"{renamed}/replaced.dwg", True)
    ana.read_file(f"{renamed}/updated.dwg")
    ana.write_file(f"{renamed}/updated.dwg", b"second\n", OPEN)
    cluster.drain()
    labels = ana.read_labels(renamed)
    check(labels == dict.fromkeys(("overwritten.dwg", "replaced.dwg", "updated.dwg"), "second"), "there is no conflict copy", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
