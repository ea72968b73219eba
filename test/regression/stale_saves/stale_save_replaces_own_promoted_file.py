#!/usr/bin/python3
"""core5-1: Alice loads current/plan.dwg, and then writes next/plan.dwg. Bob renames `current` to `archive` and `next` to `current`.

After Alice saves her edit of the first file, the promoted one must have a name or a report (B13, C28, C30). --control writes before the load.
"""
from client_harness import IS_CONTROL, check, get_labels, make_content, run_scenario

PATH = "current/plan.dwg"


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    bob.make_directory("current")
    bob.make_directory("next")
    bob.write_file(PATH, make_content("revision A"))
    if not IS_CONTROL:
        alice.read_file(PATH)
    alice.write_file("next/plan.dwg", make_content("revision B"))
    if IS_CONTROL:
        alice.read_file(PATH)
    server.drain(0)
    bob.rename("current", "archive")
    bob.rename("next", "current")
    alice.write_file(PATH, make_content("edit of revision A"))
    labels, report = get_labels(server.wait_for_convergence()), server.get_conflict_report()
    check("revision B" in labels.values() or "plan" in report, "revision B has a name or a report", (labels, report))


run_scenario(run_test, "--sites", "1", "--no-delay")
