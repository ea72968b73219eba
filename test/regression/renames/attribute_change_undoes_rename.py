#!/usr/bin/python3
"""A change of attributes or a tag undoes another office's change of the name's case, or of the write time.

--control leaves out the change of attributes and the tag.
"""
from conflict_harness import *

WRITE_TIME, ARCHIVE_AND_READ_ONLY = 130000000000000000, 0x21


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("project")
    for name in ("plan.dwg", "site.dwg", "photo.jpg"):
        alice.write_file(f"project/{name}", make_content(name))
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 1)
    if not IS_CONTROL:
        bob.set_attributes("project/plan.dwg", ARCHIVE_AND_READ_ONLY)
        bob.set_attributes("project/photo.jpg", ARCHIVE_AND_READ_ONLY)
        bob.write_file("project/site.dwg:comment", make_content("comment", 100))
    alice.rename("project/plan.dwg", "project/PLAN.dwg")
    alice.rename("project/site.dwg", "project/SITE.dwg")
    alice.set_attributes("project/photo.jpg", 0, WRITE_TIME)
    require(cluster.drain_site(0), "site index 0 drains")
    cluster.apply_fault("heal", 1)
    cluster.wait_for_convergence("project")
    entries = alice.list_directory("project")
    check({"PLAN.dwg", "SITE.dwg"} <= set(entries), "both renames hold", sorted(entries))
    check(entries["photo.jpg"].write_time == WRITE_TIME, f"photo.jpg has the write time {WRITE_TIME}", entries["photo.jpg"].write_time)


run_scenario(run_case, "--sites", "2")
