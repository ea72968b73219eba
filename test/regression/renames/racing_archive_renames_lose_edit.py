#!/usr/bin/python3
"""core6-7: in an outage, two offices each fill in one form, rename it to the same dated name, and save a new form by
temporary file. One office's edit ends in no file and no report (B3, B13, C17).

--control: the new form is written in place.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

PATH, ARCHIVE_PATH = "hours.xlsx", "hours week 12.xlsx"


def run_test(cluster):
    clients = [cluster.connect("site01", "ana"), cluster.connect("site02", "ben")]
    cluster.connect("site01", "cat").write_file(PATH, make_content("original"))
    cluster.wait_for_convergence()
    for client in clients:
        client.read_file(PATH)
    cluster.apply_fault("partition", "site02")
    for client in clients:
        client.write_file(PATH, make_content(f"edit of {client.user}"))
        client.rename(PATH, ARCHIVE_PATH)
        written_path = PATH if IS_CONTROL else f"{client.user}.tmp"
        client.write_file(written_path, make_content(f"new form of {client.user}"))
        if not IS_CONTROL:
            client.rename(written_path, PATH)
    cluster.drain("site01")
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    print(cluster.run_command("site01", "conflicts").stdout)
    labels = cluster.connect("site01").read_labels()
    for client in clients:
        check(f"edit of {client.user}" in labels.values(), f"a file has the edit of {client.user}", labels)


run_scenario(run_test, "--sites", "2")
