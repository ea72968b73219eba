#!/usr/bin/python3
"""saves12-1 (C8): two editors go on saving a document and its property stream without a reload. Each save adds a conflict copy.

Each save writes a temporary file with a named stream that describes that save, and renames it onto the document.
With --control, the stream has the same bytes at each save.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

ROUND_COUNT = 6


def save_document(client, label):
    client.write_file("save.tmp", make_content(label))
    client.write_file("save.tmp:properties", b"constant" if IS_CONTROL else label.encode())
    client.rename("save.tmp", "plan.dwg", replace=True)


def run_test(cluster):
    ana, ben, observer = cluster.connect("site01", "ana"), cluster.connect("site01", "ben"), cluster.connect("site01")
    save_document(ana, "base")
    ben.read_file("plan.dwg")
    for round_index in range(ROUND_COUNT):
        for client in ben, ana:
            save_document(client, f"{client.user} {round_index}")
    cluster.drain()
    labels = observer.read_labels()
    check({f"{user} {ROUND_COUNT - 1}" for user in ("ana", "ben")} <= set(labels.values()), "each editor's last save is a file", labels)
    check(len(labels) <= 3, "each editor has at most one conflict copy", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
