#!/usr/bin/python3
"""core6-5: a stale editor writes its shorter document in place, and truncates the file through a second handle. The
conflict copy is a mix of both saves, and the colleague's save is in no file (B3, B7, C28).

--control: the handle that writes also truncates.
"""
from testlib import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH = "plan.dwg"


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file(PATH, make_content("original", 40_000))
    cluster.wait_for_convergence()
    ana.read_file(PATH)
    saves = {"ana": make_content("edit of ana", 40_000), "ben": make_content("edit of ben", 100_000)}
    ben.write_file(PATH, saves["ben"])
    cluster.wait_for_convergence()
    handle = ana.open(PATH, READ_WRITE)
    ana.write(handle, saves["ana"])
    if not IS_CONTROL:
        ana.close(handle)
        handle = ana.open(PATH, READ_WRITE)
    ana.set_size(handle, len(saves["ana"]))
    ana.close(handle)
    cluster.wait_for_convergence()
    observer = cluster.connect("site02")
    files = {name: observer.read_file(name) for name in observer.list_tree()}
    for user, content in saves.items():
        check(content in files.values(), f"a file has the save of {user}", {name: (data[:11], len(data)) for name, data in files.items()})


run_scenario(run_test, "--sites", "2")
