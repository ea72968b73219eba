#!/usr/bin/python3
"""core6-1: a stale editor stamps a header, and then overwrites another office's increment, which gets no copy.

--control leaves the stamp out.
"""
from testlib import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH = "plan.pdf"


def write_at(client, data, offset):
    client.with_handle(PATH, lambda handle: client.write(handle, data, offset), access=READ_WRITE)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file(PATH, make_content("original", 100_000))
    cluster.wait_for_convergence()
    size, increment = len(ana.read_file(PATH)), make_content("annotation of ben")
    write_at(ben, increment, size)
    cluster.wait_for_convergence()
    if not IS_CONTROL:
        write_at(ana, b"stamp", 0)
    write_at(ana, make_content("annotation of ana"), size)
    cluster.wait_for_convergence()
    observer = cluster.connect("site02")
    names = list(observer.list_tree())
    check(any(increment in observer.read_file(name) for name in names), "a file has the increment of ben", names)


run_scenario(run_test, "--sites", "2")
