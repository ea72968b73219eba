#!/usr/bin/python3
"""core5-2: a stale save that first moves the document to an unrelated name or another directory counts as a log rotation, if
the device has written any of the replaced version. The colleague's edit is then under no name and unreported (B13, C28).

--control: the save moves the document to "notes.bak".
"""
from testlib import *

ASIDE_NAMES = ["notes.bak"] if IS_CONTROL else ["backups/notes.txt", "k3Jx9a"]


def run_test(cluster):
    ana, observer = cluster.connect("site01", "ana"), cluster.connect("site01")
    ben = cluster.connect("site02", "ben")
    cases = {f"{kind}{index}": name for index, name in enumerate(ASIDE_NAMES) for kind in ("appended", "promoted")}
    for root in cases:
        ben.make_directory(root)
        ben.make_directory(f"{root}/backups")
        ben.write_file(f"{root}/notes.txt", make_content("original"))
    cluster.wait_for_convergence()
    for root in cases:
        ana.read_file(f"{root}/notes.txt")
        if root.startswith("promoted"):
            ana.write_file(f"{root}/proposal.txt", make_content("other edit"))
    cluster.wait_for_convergence()
    for root in cases:
        if root.startswith("promoted"):
            ben.rename(f"{root}/proposal.txt", f"{root}/notes.txt", True)
        else:
            ben.read_file(f"{root}/notes.txt")
            ben.write_file(f"{root}/notes.txt", make_content("other edit"))
    cluster.wait_for_convergence()
    for root, aside_name in cases.items():
        path, aside_path = f"{root}/notes.txt", f"{root}/{aside_name}"
        if root.startswith("appended"):
            ana.with_handle(path, lambda handle: ana.write(handle, b"appended row\n", 2000), access=READ_WRITE)
        ana.rename(path, aside_path)
        ana.write_file(path, make_content("stale edit"))
        ana.delete(aside_path)
    cluster.wait_for_convergence()
    for root, aside_name in cases.items():
        labels = observer.read_labels(root)
        check("other edit" in labels.values(), f"the other edit has a name in {root} after a save through {aside_name}", labels)
    print(cluster.run_command("site01", "conflicts").stdout)


run_scenario(run_test, "--sites", "2")
