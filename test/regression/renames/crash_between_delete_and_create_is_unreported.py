#!/usr/bin/python3
"""K44: the gateway is killed between the delete and the create of a save. The file must be on the share or be reported.

--control finishes the save first, and then expects no report.
"""
from client_harness import IS_CONTROL, check, make_content, run_scenario


def run_test(server):
    client = server.connect(0)
    client.write_file("plan.dwg", make_content("original"))
    client.delete("plan.dwg")
    if IS_CONTROL:
        client.write_file("plan.dwg", make_content("edit"))
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    names, report = list(server.wait_for_convergence()), server.get_conflict_report()
    check(("plan.dwg" in names) != ("plan.dwg" in report), "the file has either its name or a report", (names, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
