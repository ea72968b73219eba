#!/usr/bin/python3
"""staff-12: the link that is labelled with a conflict copy's author gives that author's bytes, also after a colleague has saved the copy.

With --control nobody saves the copy.
"""
import sys

from portal_harness import run


def scenario(offices):
    alice, bob, page = offices.connect(0, "alice"), offices.connect(1, "bob"), offices.browse(0, "alice")
    alice.write_file("plan.dwg", b"base")
    offices.settle()
    bob.read_file("plan.dwg")
    offices.fault("partition", 0)
    alice.write_file("plan.dwg", b"by alice")
    bob.write_file("plan.dwg", b"by bob")
    offices.fault("heal", 0)
    offices.settle(3)
    links = page.get("/").downloads
    if "--control" not in sys.argv:
        copy_name = next(name for name in bob.list_directory("") if "conflict" in name)
        bob.write_file(copy_name, bob.read_file(copy_name) + b", then overwritten")
        offices.settle(3)
    contents = sorted(page.send("GET", link).body for link in links)
    if contents != [b"by alice", b"by bob"]:
        return f"the links give {contents}"


run(scenario, site_count=2)
