#!/usr/bin/python3
"""saves12-3: a colleague's added file gets no notice if its subdirectory leaves a replaced tree and returns before the tree is deleted.

Ben adds `current/sub/added.dwg`. Ana replaces `current`, moves `sub` out of the old tree and back, and deletes that tree.
--control omits the two moves.
"""
from testlib import IS_CONTROL, check, make_content, require, run_scenario


def create_tree(client, root, label):
    client.make_directory(root)
    client.make_directory(f"{root}/sub")
    client.write_file(f"{root}/sub/plan.dwg", make_content(label))


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site01", "ben")
    create_tree(ana, "current", "first")
    ben.write_file("current/sub/added.dwg", make_content("ben"))
    cluster.drain()
    create_tree(ana, "new.tmp", "second")
    ana.rename("current", "archive")
    ana.rename("new.tmp", "current")
    if not IS_CONTROL:
        ana.rename("archive/sub", "sub")
        ana.rename("sub", "archive/sub")
    for name in ana.list_directory("archive/sub"):
        ana.delete(f"archive/sub/{name}")
    ana.delete("archive/sub")
    ana.delete("archive")
    cluster.drain()
    labels, result = ana.read_labels(), cluster.run_command("site01", "conflicts")
    require(labels.get("current/sub/plan.dwg") == "second", "the new tree has the name `current`")
    check("ben" in labels.values() or "added" in result.stdout, "added.dwg has a conflict copy or a notice", (labels, result.stdout))


run_scenario(run_test, "--sites", "1", "--no-delay")
