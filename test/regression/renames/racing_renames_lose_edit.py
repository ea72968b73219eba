#!/usr/bin/python3
"""Two offices rename a document to the same longer name. The edit in one of them ends under no name.

--control uses a new name that does not contain the document's stem.
"""
from conflict_harness import *

NEW_NAME = "issued.dwg" if IS_CONTROL else "plan final.dwg"
CASES = ("both-edit", "connected-site-edits", "cut-off-site-edits")


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for case in CASES:
        alice.make_directory(case)
        alice.write_file(f"{case}/plan.dwg", make_content("base"))
    for case in CASES:
        cluster.wait_for_convergence(case)
        require(bob.read_label(f"{case}/plan.dwg") == "base", "bob loads the base version")
    cluster.apply_fault("partition", 1)
    for case, first, second in zip(CASES, (bob, alice, bob), (alice, bob, alice)):
        path, new_path = f"{case}/plan.dwg", f"{case}/{NEW_NAME}"
        first.save_file(path, "edit of first user")
        require(cluster.drain_site(0), "site index 0 drains")
        first.rename(path, new_path)
        if case == "both-edit":
            second.save_file(path, "earlier edit of second user")
        second.rename(path, new_path)
        second.save_file(path, "edit of second user")  # The document is still open in this user's editor.
    require(cluster.drain_site(0), "site index 0 drains")
    cluster.apply_fault("heal", 1)
    for case in CASES:
        labels = cluster.wait_for_convergence(case)
        check({"edit of first user", "edit of second user"} <= set(labels.values()), f"{case}: each user's last edit has a name", labels)
    print("sitefs conflicts:", cluster.run_command(0, "conflicts").stdout)
    cluster.print_versions(f"both-edit/{NEW_NAME}")


run_scenario(run_cases, "--sites", "2")
