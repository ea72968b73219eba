#!/usr/bin/python3
"""core4-5: the only editor of a document named like a temporary file gets a conflict copy of an old backup (C36).

Each save renames the document to its backup and creates it again. --control: the document has another name.
"""
from pairlib import *

NAME = "X2024001" if IS_CONTROL else "E2024001"


def run_test(cluster):
    london = cluster.start_single("london")
    bob = london.connect("bob")
    london.connect("ana").write_file(NAME, make_content("original"))
    drain_gateway(london)
    for save_index in range(3):
        bob.read_file(NAME)
        bob.rename(NAME, f"{NAME}.bak", True)
        time.sleep(0.3 if save_index else 0)
        bob.write_file(NAME, make_content(f"edit {save_index}"))
        time.sleep(1.8)  # Less than the time for which the uploader holds a temporary file.
    drain_gateway(london)
    labels = read_labels(bob)
    check(labels == {NAME: "edit 2", f"{NAME}.bak": "edit 1"}, "there is no copy", labels)


run_scenario(run_test)
