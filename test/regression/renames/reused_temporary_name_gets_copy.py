#!/usr/bin/python3
"""core2-4: a Word-style save makes a conflict copy of a deleted temporary file, with an old version of another document (C16, C36).

--control: each save has its own temporary names.
"""
from pairlib import *


def save_document(client, name, label, number):
    temporary, previous = (f"~{kind}{number if IS_CONTROL else 1:04}.tmp" for kind in ("WRD", "WRL"))
    client.write_file(temporary, make_content(label))
    client.rename(name, previous)
    client.rename(temporary, name)
    client.delete(previous)


def run_test(cluster):
    london = cluster.start_single("london")
    ana, bob = london.connect("ana"), london.connect("bob")
    ana.write_file("letter.docx", make_content("letter 1"))
    ana.write_file("plan.docx", make_content("plan 1"))
    drain_gateway(london)
    london.cut_uplink()
    bob.read_file("plan.docx")
    bob.write_file("plan.docx", make_content("bob's plan"))
    save_document(ana, "plan.docx", "ana's plan", 1)
    save_document(ana, "letter.docx", "letter 2", 2)
    london.restore_uplink()
    drain_gateway(london)
    time.sleep(3)
    save_document(ana, "letter.docx", "letter 3", 3)
    labels = read_labels(ana)
    check(labels == {"letter.docx": "letter 3", "plan.docx": "ana's plan", "plan (conflict london).docx": "bob's plan"}, "one collision makes one copy", labels)


run_scenario(run_test)
