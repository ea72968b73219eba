#!/usr/bin/python3
"""A cut-off office exchanges a directory and its parent, while another office renames that directory.

When the office reconnects, both directories have no name there for some round trips.
--control leaves out the other office's rename.
"""
from conflict_harness import *


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(2, "bob")
    for path in ("projects", "projects/2027", "projects/2027/tower"):
        alice.make_directory(path)
    alice.write_file("projects/2027/tower/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("projects")
    cluster.apply_fault("partition", 2)
    bob.rename("projects/2027/tower", "projects/tower")
    bob.rename("projects/2027", "projects/tower/2027")
    if not IS_CONTROL:
        alice.rename("projects/2027/tower", "projects/2027/north tower")
    require(cluster.drain_site(0), "site index 0 drains")
    time.sleep(4)
    require(list(bob.list_directory("projects")) == ["tower"], "bob sees his own moves")
    cluster.apply_fault("heal", 2)
    listings, deadline = [], time.monotonic() + 15
    while time.monotonic() < deadline:
        listings.append(sorted(bob.list_directory("projects")))
        time.sleep(0.01)
    runs = [(names, len(list(group))) for names, group in itertools.groupby(listings)]
    check([] not in listings, "no listing of projects is empty", runs)


run_scenario(run_case)
