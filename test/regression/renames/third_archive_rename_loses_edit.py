#!/usr/bin/python3
"""feed6-3 (B3, B13, C17): in an outage, three offices each fill in one form, rename it to the same new name, and save a
new form by temporary file. One office's edit ends in no file and no report.

--control: two offices do that.
"""
from testlib import IS_CONTROL, check, make_content, run_scenario

PATH, ARCHIVE_PATH = "hours.xlsx", "hours week 12.xlsx"


def run_test(cluster):
    sites = list(cluster.sites)[:2 if IS_CONTROL else 3]
    clients = [cluster.connect(site, user) for site, user in zip(sites, ("ana", "ben", "cat"), strict=False)]
    cluster.connect("site01", "dan").write_file(PATH, make_content("original"))
    cluster.wait_for_convergence()
    for client in clients:
        client.read_file(PATH)
    cluster.apply_fault("partition", *sites)
    for client in clients:
        client.write_file(PATH, make_content(f"edit of {client.user}"))
        client.rename(PATH, ARCHIVE_PATH)
        client.write_file(f"{client.user}.tmp", make_content(f"new form of {client.user}"))
        client.rename(f"{client.user}.tmp", PATH)
    for site in sites:
        cluster.apply_fault("heal", site)
        cluster.drain(site)
    cluster.wait_for_convergence()
    print(cluster.run_command("site01", "conflicts").stdout)
    labels = cluster.connect("site01").read_labels()
    for client in clients:
        check(f"edit of {client.user}" in labels.values(), f"a file has the edit of {client.user}", labels)


run_scenario(run_test, "--sites", "3", "--no-delay")
