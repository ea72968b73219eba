#!/usr/bin/python3
"""core6-12: two offices load one document. One saves a shorter version, and the other an increment at the end that it
loaded. The file is the shorter version, zeros and the increment, with no copy or report (B3, B7, C28).

--control: the first save is longer than the loaded version.
"""
from testlib import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH = "plan.pdf"
FILE_SHARE_READ = 1


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file(PATH, make_content("original", 100_000))
    cluster.wait_for_convergence()
    loaded = ana.read_file(PATH)
    rewritten = make_content("edit of ben", 110_000 if IS_CONTROL else 60_000)
    ben.write_file(PATH, rewritten)
    cluster.wait_for_convergence()
    ana.with_handle(PATH, lambda handle: ana.write(handle, make_content("annotation of ana"), len(loaded)), access=READ_WRITE, sharing=FILE_SHARE_READ)
    cluster.wait_for_convergence()
    observer = cluster.connect("site02")
    files = {name: observer.read_file(name) for name in observer.list_tree()}
    print(cluster.run_command("site02", "conflicts").stdout)
    check(rewritten in files.values(), "a file has the save of ben", {name: len(content) for name, content in files.items()})


run_scenario(run_test, "--sites", "2")
