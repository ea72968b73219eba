#!/usr/bin/python3
"""A user renames a colleague's version without reading it. The user's stale editor then replaces it, with no copy.

--control lets a third user rename the conflict copy, and moves the file to a directory whose name is not hexadecimal.
"""
from conflict_harness import *


def run_cases(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    project_path = "moved/" + ("P2024001" if IS_CONTROL else "E2024001")
    for case in ("resolved", "moved"):
        alice.make_directory(case)
        alice.write_file(f"{case}/plan.psd", make_content("base"))
        cluster.wait_for_convergence(case)
        require(bob.read_label(f"{case}/plan.psd") == "base", "bob loads the base version")
        alice.save_file(f"{case}/plan.psd", "alice")
    alice.make_directory(project_path)
    cluster.wait_for_convergence("moved")

    bob.save_file("resolved/plan.psd", "bob 1")
    labels = cluster.wait_for_convergence("resolved")
    require(labels == {"plan.psd": "bob 1", "plan (conflict site01).psd": "alice"}, f"the collision makes a copy: {labels}")
    (dave if IS_CONTROL else bob).rename("resolved/plan (conflict site01).psd", "resolved/plan.psd", replace=True)
    cluster.wait_for_convergence("resolved")
    bob.save_file("resolved/plan.psd", "bob 2")  # His editor still has "bob 1".

    bob.rename("moved/plan.psd", f"{project_path}/plan.psd")
    bob.save_file(f"{project_path}/plan.psd", "bob 2")  # His editor follows the move, and still has "base".

    for case, path in (("resolved", "resolved/plan.psd"), ("moved", f"{project_path}/plan.psd")):
        labels = cluster.wait_for_convergence(case)
        if not check({"alice", "bob 2"} <= set(labels.values()), f"{case}: both edits have a name", labels):
            cluster.print_versions(path)


run_scenario(run_cases, "--sites", "2")
