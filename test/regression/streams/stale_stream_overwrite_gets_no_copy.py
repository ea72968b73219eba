#!/usr/bin/python3
"""clients3-4 (B13): a program loads and closes a named stream, and overwrites it after another office's write has arrived. That write gets no copy.

--control keeps the stream open meanwhile.
"""
from testlib import IS_CONTROL, READ_WRITE, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, observer, ben = cluster.connect("site01", "ana"), cluster.connect("site01"), cluster.connect("site02", "ben")
    ana.write_file("plan.dwg", make_content("data"))
    ana.write_file("plan.dwg:notes", make_content("base"))
    cluster.drain()
    require(wait_until(lambda: ben.read_label("plan.dwg:notes") == "base"), "the stream reaches site02")
    handle = ana.open("plan.dwg:notes", READ_WRITE)
    ana.read(handle)
    if not IS_CONTROL:
        ana.close(handle)
    ben.write_file("plan.dwg:notes", make_content("ben"))
    require(wait_until(lambda: observer.read_label("plan.dwg:notes") == "ben"), "ben's write reaches site01")
    if not IS_CONTROL:
        handle = ana.open("plan.dwg:notes", READ_WRITE)
    ana.write(handle, make_content("ana"))
    ana.close(handle)
    cluster.wait_for_convergence()
    notes = {name: observer.read_label(f"{name}:notes") for name in observer.list_directory()}
    check({"ana", "ben"} <= set(notes.values()), "both writes are in a stream of a listed file", notes)


run_scenario(run_test, "--sites", "2", "--no-delay")
