#!/usr/bin/python3
"""core6-10: two devices of one office each append a row to an empty log, which then has a conflict copy (C36).

--control: the log has ten rows already.
"""
from testlib import IS_CONTROL, READ_WRITE, check, run_scenario

PATH = "plots.log"


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    initial = b"row of cat\n" * (10 if IS_CONTROL else 0)
    first_row, second_row = b"row of ana\n", b"row of ben\n"
    ana.write_file(PATH, initial)
    first_handle = ana.open(PATH, READ_WRITE)
    ana.write(first_handle, first_row, len(initial))
    ana.flush(first_handle)
    second_handle = ben.open(PATH, READ_WRITE)
    ben.write(second_handle, second_row, len(initial + first_row))
    ana.close(first_handle)
    ben.close(second_handle)
    cluster.wait_for_convergence()
    observer = cluster.connect("site02")
    files = {name: observer.read_file(name) for name in observer.list_tree()}
    check(files == {PATH: initial + first_row + second_row}, "the log has both rows and no copy", files)


run_scenario(run_test, "--sites", "2", "--no-delay")
