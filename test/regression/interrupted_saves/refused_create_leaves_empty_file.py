#!/usr/bin/python3
"""Another office renames a file that is open. A create of the old name is refused, and still publishes an empty file.

--control closes the handle first.
"""
from conflict_harness import *


def run_case(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    alice.make_directory("plots")
    alice.write_file("plots/sheet.pdf", make_content("base"))
    cluster.wait_for_convergence("plots")
    handle = bob.open("plots/sheet.pdf", sharing=1)
    bob.read(handle)
    if IS_CONTROL:
        bob.close(handle)
    alice.rename("plots/sheet.pdf", "plots/issued.pdf")
    require(list(cluster.wait_for_convergence("plots")) == ["issued.pdf"], "the rename reaches both sites")
    status = get_status(dave.write_file, "plots/sheet.pdf", make_content("dave"), CREATE)
    labels = cluster.wait_for_convergence("plots")
    check(labels.get("sheet.pdf") == ("dave" if status == "STATUS_SUCCESS" else None), f"the directory agrees with the create's {status}", labels)


run_scenario(run_case, "--sites", "2")
