#!/usr/bin/python3
"""A gateway is killed and restarted. Later another office creates a file. Bob reads its only version, and saves it with one more row.

Offices that take turns must get no report: no older version exists that Bob could have had (C30, C36). --control does not kill the gateway.
"""
from client_harness import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until

PATH = "plan.dwg"


def run(server):
    if not IS_CONTROL:
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
    require(wait_until(lambda: server.run_command(0, "drain", "--timeout", "5s").returncode == 0), "the gateway answers")
    alice, bob = server.connect(1), server.connect(0)
    alice.write_file(PATH, make_content("alice"))
    require(wait_until(lambda: PATH in bob.list_directory()), "the file arrives")
    bob.write_file(PATH, bob.read_file(PATH) + b"row\n" * 75)
    server.drain(0)
    wait_until(lambda: PATH in server.get_conflict_report(), 5, 0.5)
    check_equal(server.get_conflict_report(), "No conflicts.", "the report")


run_scenario(run, "--sites", "2", "--no-delay")
