#!/usr/bin/python3
"""clients10-8: the original of a conflict is deleted or renamed. 20 s later another user saves an unrelated file under its name, as Word does.

`conflicts resolve --keep copy` must not replace that file. With --control the file is created under its name, without a temporary file.
"""
import time

from operator_harness import IS_CONTROL, check, get_labels, make_content, run_scenario

NAMES = ["renamed.docx", "deleted.docx"]


def run_test(cluster):
    alice, bob, carol = cluster.connect(0), cluster.connect(1, "bob"), cluster.connect(0, "carol")
    for name in NAMES:
        alice.write_file(name, make_content("base"))
    cluster.drain()
    bob.read_tree()
    cluster.apply_fault("partition", "site02")
    for name in NAMES:
        bob.write_file(name, make_content("copy"))
        alice.write_file(name, make_content("original"))
    cluster.apply_fault("heal", "site02")
    cluster.drain(delay=2)
    alice.read_tree()
    alice.rename("renamed.docx", "archive 2026.docx")
    alice.delete("deleted.docx")
    time.sleep(20)
    for name in NAMES:
        carol.write_file(name if IS_CONTROL else "~WRD0001.tmp", make_content("unrelated"))
        if not IS_CONTROL:
            carol.rename("~WRD0001.tmp", name)
    cluster.drain()
    for line in cluster.run_command(0, "conflicts").stdout.splitlines():
        if "  conflict copy  " in line:
            cluster.run_command(0, "conflicts", "resolve", line.split()[0], "--keep", "copy")
    labels = get_labels(alice.read_tree())
    for name in NAMES:
        check(labels.get(name) == "unrelated", f"the unrelated {name} stays", labels)


run_scenario(run_test, "--no-delay", "--sites", "2")
