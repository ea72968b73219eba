#!/usr/bin/python3
"""One office moves a directory and removes its empty former parent. An editor in another office can no longer save.

--control keeps the former parent.
"""
from conflict_harness import *


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for path in ("firm", "firm/bids", "firm/bids/tower", "firm/projects"):
        alice.make_directory(path)
    alice.write_file("firm/bids/tower/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("firm")
    handle = bob.open("firm/bids/tower/plan.dwg")
    bob.read(handle)
    alice.rename("firm/bids/tower", "firm/projects/tower")
    if not IS_CONTROL:
        alice.delete("firm/bids")
    cluster.wait_for_convergence("firm")
    bob.close(handle)
    status = get_status(bob.save_file, "firm/bids/tower/plan.dwg", "bob")
    check(status == "STATUS_SUCCESS", "bob saves by the old path", status)
    labels = cluster.wait_for_convergence("firm")
    check(labels.get("projects/tower/plan.dwg") == "bob", "the moved directory has the save", labels)


run_scenario(run_case, "--sites", "2")
