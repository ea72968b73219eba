#!/usr/bin/python3
"""An acknowledged delete of an open file is cancelled by another office's tag, or by a merge of two unrelated directories.

--control leaves out the tag and the second mkdir.
"""
from conflict_harness import *

DELETE_ON_CLOSE = 0x1000
STREAM_NAMES = {"tag": "Zone.Identifier", "comment": "comment"}
COPY_NAME = "old (conflict site01).pdf"


def run_cases(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    plotters = [cluster.connect(index, "carol") for index in (0, 1)]
    for case in ("tag", "comment", "merge"):
        alice.make_directory(case)
        alice.write_file(f"{case}/old.pdf", make_content("old"))
        cluster.wait_for_convergence(case)
        handles = [(dave, dave.open(f"{case}/old.pdf"))]
        bob.read_file(f"{case}/old.pdf")
        bob.delete(f"{case}/old.pdf")
        if case in STREAM_NAMES and not IS_CONTROL:
            get_status(alice.write_file, f"{case}/old.pdf:{STREAM_NAMES[case]}", b"obsolete")
        if case == "merge":
            handles.append((bob, bob.open(f"{case}/~$report.xlsx", READ_WRITE | DELETE, CREATE, DELETE_ON_CLOSE)))
            bob.write(handles[-1][1], make_content("lock of bob", 165))
            cluster.apply_fault("partition", 1)
            for plotter in plotters[IS_CONTROL:]:
                plotter.make_directory("unrelated")
            require(cluster.drain_site(0), "site index 0 drains")
            cluster.apply_fault("heal", 1)
        for index in (0, 1):
            require(cluster.drain_site(index), f"site index {index} drains")
        time.sleep(3)
        for client, handle in handles:
            client.close(handle)
        labels = cluster.wait_for_convergence(case)
        if case == "comment" and not IS_CONTROL:  # A user's stream is an edit, which needs a file.
            check(labels.pop(COPY_NAME, None) == "old" and bob.read_file(f"{case}/{COPY_NAME}:comment") == b"obsolete", "the comment is in a conflict copy", labels)
        check(not any(labels.values()), f"{case}: the deleted files are gone after the last close", labels)


run_scenario(run_cases, "--sites", "2")
