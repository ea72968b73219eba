#!/usr/bin/python3
"""The original of a conflict is renamed, and 70 s later another document gets its old name. --control gives that another name."""
from operator_harness import *

def run(cluster):
    alice, bob, carol = cluster.connect(0), cluster.connect(1, "bob"), cluster.connect(0, "carol")
    for name in "offer.dwg", "deleted.dwg":
        alice.write_file(name, make_content("base"))
    cluster.drain(), bob.read_tree(), cluster.apply_fault("partition", "site02")
    for name in "offer.dwg", "deleted.dwg":
        bob.write_file(name, make_content("copy of " + name)), alice.write_file(name, make_content("original"))
    cluster.apply_fault("heal", "site02"), cluster.drain(delay=2), alice.read_tree()
    alice.rename("offer.dwg", "offer 2026.dwg"), alice.delete("deleted.dwg")
    time.sleep(70)
    prefix = "new " if IS_CONTROL else ""
    for name in "offer.dwg", "deleted.dwg":
        carol.write_file(prefix + name, make_content("unrelated"))
    cluster.drain()
    for line in cluster.run_command(0, "conflicts").stdout.splitlines():
        if "conflict copy" in line:
            cluster.run_command(0, "conflicts", "resolve", line.split()[0], "--keep", "copy" if "offer" in line else "original")
    labels = get_labels(alice.read_tree())
    check(labels[prefix + "offer.dwg"] == "unrelated" and labels["offer 2026.dwg"] == "copy of offer.dwg", "the copy replaces its own original", labels)
    check("copy of deleted.dwg" in labels.values(), "one of the two contents of deleted.dwg stays")

run_scenario(run, "--no-delay", "--sites", "2")
