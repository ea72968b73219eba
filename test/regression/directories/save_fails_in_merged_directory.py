#!/usr/bin/python3
"""tree3-2: two offices make one directory and one document in it. The earlier author then saves as Word or AutoCAD does.

The save must be accepted, and both edits must have a document's name. --control makes the directory 15 s before the documents.
"""
import time

from testlib import IS_CONTROL, SMBError, check, make_content, run_scenario

BACKUP_NAMES = {"word": "~WRL0001.tmp", "autocad": "minutes.bak"}


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    cluster.apply_fault("partition", "site01")
    for client in ana, ben:
        for directory in BACKUP_NAMES:
            client.make_directory(directory)
    time.sleep(15 if IS_CONTROL else 0)
    for client in ana, ben:
        for directory in BACKUP_NAMES:
            client.write_file(f"{directory}/minutes.doc", make_content(client.user))
        time.sleep(1)
    cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    for directory, backup_name in BACKUP_NAMES.items():
        status = "SUCCESS"
        try:
            ana.write_file(f"{directory}/~WRD0000.tmp", make_content("second save"))
            ana.rename(f"{directory}/minutes.doc", f"{directory}/{backup_name}")
            ana.rename(f"{directory}/~WRD0000.tmp", f"{directory}/minutes.doc")
            if backup_name.endswith(".tmp"):
                ana.delete(f"{directory}/{backup_name}")
        except SMBError as error:
            status = error.name
        check(status == "SUCCESS", f"{directory}: the save is accepted", status)
    cluster.wait_for_convergence()
    for directory in BACKUP_NAMES:
        labels = ben.read_labels(directory)
        check({"ben", "second save"} <= {label for name, label in labels.items() if name.endswith(".doc")}, f"{directory}: both edits are documents", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
