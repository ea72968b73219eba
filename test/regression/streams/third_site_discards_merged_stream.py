#!/usr/bin/python3
"""core5-6: three offices write one named stream in an outage, and two of them also edit the data. One write of the stream
ends in no file (B13, C20).

--control: the third office writes no stream.
"""
from testlib import *


def run_test(cluster):
    ana, ben, cat = (cluster.connect(site, user) for site, user in zip(cluster.sites, USERS))
    ana.write_file("plan.dwg", make_content("original"))
    cluster.wait_for_convergence()
    for client in (ben, cat):
        client.read_file("plan.dwg")
    cluster.apply_fault("partition", *cluster.sites)
    ben.write_file("plan.dwg:notes", b"note of ben")
    ben.write_file("plan.dwg", make_content("edit of ben"), OPEN)
    ana.write_file("plan.dwg:notes", b"note of ana")
    cat.write_file("plan.dwg", make_content("edit of cat"), OPEN)
    if not IS_CONTROL:
        cat.write_file("plan.dwg:notes", b"note of cat")
    for count, site in enumerate(cluster.sites, 1):
        cluster.apply_fault("heal", site)
        cluster.wait_for_convergence(sites=list(cluster.sites)[:count])
    observer = cluster.connect("site01")
    files = {name: (observer.read_label(name), observer.read_label(f"{name}:notes")) for name in observer.list_tree()}
    check(any(note == "note of ana" for _, note in files.values()), "a file has ana's note", files)


run_scenario(run_test)
