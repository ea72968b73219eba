#!/usr/bin/python3
"""Bob has a file open for writing and shares all access. In the same office Alice saves it as Word does. Between her two
renames Bob saves through his handle and closes it. Then she deletes the old file.

His edit must have a name, or be reported (B13). --control closes his handle after her delete.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, make_content, run_scenario

PATH = "plan.docx"


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    bob.write_file(PATH, make_content("base"))
    alice.read_file(PATH)
    handle = bob.open(PATH, READ_WRITE)
    bob.read(handle)
    alice.write_file("~WRD0001.tmp", make_content("alice"))
    alice.rename(PATH, "~WRL0002.tmp")
    bob.write(handle, make_content("bob"))
    if not IS_CONTROL:
        bob.close(handle)
    alice.rename("~WRD0001.tmp", PATH)
    alice.delete("~WRL0002.tmp")
    if IS_CONTROL:
        bob.close(handle)
    server.drain(0)
    labels, report = get_labels(alice.read_tree()), server.get_conflict_report()
    check("bob" in labels.values() or "plan" in report, "Bob's edit has a name or a report", (labels, report))


run_scenario(run, "--sites", "1", "--no-delay")
