#!/usr/bin/python3
"""A stale device replaces a colleague's version, with no copy, when the directory is replaced too.

"replace": the device deletes the directory, makes it again and copies its own files in.
"rename": the colleague renames the parent and replaces the directory, and the device saves by the old path.
--control leaves out the rmdir and mkdir in the first case, and the rename of the parent in the second.
"""
from conflict_harness import *


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for case in ("replace", "rename"):
        for path in (case, f"{case}/tower", f"{case}/tower/sheets"):
            alice.make_directory(path)
        alice.write_file(f"{case}/tower/sheets/plan.dwg", make_content("base"))
        cluster.wait_for_convergence(case)
        require(bob.read_label(f"{case}/tower/sheets/plan.dwg") == "base", "bob loads the base version")
    alice.save_file("replace/tower/sheets/plan.dwg", "alice")
    alice.rename("rename/tower/sheets", "rename/tower/superseded")
    alice.make_directory("rename/tower/sheets")
    alice.save_file("rename/tower/sheets/plan.dwg", "alice")
    if not IS_CONTROL:
        alice.rename("rename/tower", "rename/2027 tower")
    cluster.wait_for_convergence("rename")
    time.sleep(34)  # Until then, any delete or overwrite of alice's version makes a copy.

    bob.delete("replace/tower/sheets/plan.dwg")
    if not IS_CONTROL and get_status(bob.delete, "replace/tower/sheets") == "STATUS_SUCCESS":
        bob.make_directory("replace/tower/sheets")
    bob.write_file("replace/tower/sheets/plan.dwg", make_content("bob"))
    bob.save_file("rename/tower/sheets/plan.dwg", "bob")
    for case in ("replace", "rename"):
        labels = cluster.wait_for_convergence(case)
        check({"alice", "bob"} <= set(labels.values()), f"{case}: both edits have a name", labels)
    cluster.print_versions("replace/tower/sheets/plan.dwg")
    for path in ("replace/tower/sheets/.sitefs-versions", "replace/tower/.sitefs-versions"):
        print(f"      {path}:", alice.read_labels(path))


run_scenario(run_cases, "--sites", "2")
