#!/usr/bin/python3
"""core6-8: two racing saves by temporary file are listed as an access conflict, although nobody set any access rights
(A14, S29).

--control: one of the two users owns the document.
"""
from testlib import IS_CONTROL, check, make_content, require, run_scenario

PATH = "plan.dwg"


def run_test(cluster):
    clients = [cluster.connect("site01", "ana"), cluster.connect("site02", "ben")]
    owner = clients[0] if IS_CONTROL else cluster.connect("site01", "cat")
    owner.write_file(PATH, make_content("original"))
    cluster.wait_for_convergence()
    for client in clients:
        client.read_file(PATH)
    cluster.apply_fault("partition", "site02")
    for client in clients:
        client.write_file(f"{client.user}.tmp", make_content(f"edit of {client.user}"))
        client.rename(f"{client.user}.tmp", PATH, replace=True)
    cluster.drain("site01")
    cluster.apply_fault("heal", "site02")
    cluster.wait_for_convergence()
    conflicts = cluster.run_command("site01", "conflicts").stdout
    require("conflict copy" in conflicts, "the saves collide")
    check("access conflict" not in conflicts, "no access conflict is listed", conflicts)


run_scenario(run_test, "--sites", "2")
