#!/usr/bin/python3
"""core6-7 (B3, B13): in an outage, two offices each edit one form, rename it onto an archive name that has had other data,
and save a new form by temporary file. One office's edit ends in no file.

--control uses the archive name for the first time.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

PATH, ARCHIVE_PATH = "hours.xlsx", "hours last week.xlsx"


def run_test(cluster):
    clients, creator = [cluster.connect("site01", "ana"), cluster.connect("site02", "ben")], cluster.connect("site01", "cat")
    creator.write_file(PATH, make_content("original"))
    if not IS_CONTROL:
        creator.write_file(ARCHIVE_PATH, make_content("earlier archive"))
    cluster.wait_for_convergence()
    for client in clients:
        client.read_labels()
    cluster.apply_fault("partition", "site02")
    for client in clients:
        client.write_file(PATH, make_content(f"edit of {client.user}"))
        client.write_file(f"{client.user}.tmp", make_content(f"new form of {client.user}"))
        client.rename(PATH, ARCHIVE_PATH, replace=True)
        client.rename(f"{client.user}.tmp", PATH)
    cluster.drain("site01")
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    print(cluster.run_command("site01", "conflicts").stdout)
    labels = cluster.connect("site01").read_labels()
    for client in clients:
        check(f"edit of {client.user}" in labels.values(), f"a file has the edit of {client.user}", labels)


run_scenario(run_test, "--sites", "2", "--no-delay")
