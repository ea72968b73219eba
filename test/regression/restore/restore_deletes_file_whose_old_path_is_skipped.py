#!/usr/bin/python3
"""operator5-4 (O25, O26): `restore --user` deletes a moved file although it skips the old path, which was in a removed directory.

In one tree a colleague has made the directory and the name again. In the other, a file has the directory's name.
--control: the colleague uses other names.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(0, "bob")
    for root in "tower", "annex":
        alice.make_directory(root)
        alice.make_directory(f"{root}/sheets")
        alice.write_file(f"{root}/sheets/plan.dwg", make_content("plan"))
    cluster.drain()
    restore_time = mark_time()
    time.sleep(2.5)
    for root in "tower", "annex":
        bob.rename(f"{root}/sheets/plan.dwg", f"{root}/moved.dwg")
        bob.delete(f"{root}/sheets")
    cluster.drain()
    name = "other" if IS_CONTROL else "sheets"
    alice.make_directory(f"tower/{name}")
    alice.write_file(f"tower/{name}/plan.dwg", make_content("new"))
    alice.write_file(f"annex/{name}", make_content("new"))
    cluster.drain()
    for root in "tower", "annex":
        cluster.run_command(0, "restore", root, "--at", restore_time, "--user", "bob")
        labels = get_labels(alice.read_tree(root))
        check("plan" in labels.values(), f"the moved file is under some name in {root}", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
