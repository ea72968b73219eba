#!/usr/bin/python3
"""report-90: two documents have the same lock file name, and a user has read both. Presence names the one that he only previewed.

One pair is previewed before the open, and one while the document is open. --control leaves out the previews.
"""
import time

from operator_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(0, "bob")
    for name in "01 Report", "02 Report", "01 Budget", "02 Budget":
        alice.write_file(f"{name}.docx", make_content(name))
    cluster.drain()
    if not IS_CONTROL:
        bob.read_file("02 Report.docx")
    for name in "01 Report", "02 Budget":
        bob.read(bob.open(f"{name}.docx", READ_WRITE, sharing=1))
        bob.write(bob.open(f"~${name[2:]}.docx", READ_WRITE, 2, sharing=1), b"\3bob".ljust(162))
    if not IS_CONTROL:
        bob.read_file("01 Budget.docx")
    require(wait_until(lambda: cluster.run_command(0, "open-files").stdout.count("lock file") == 2, 60, 1), "both lock files are listed")
    time.sleep(2)
    output = cluster.run_command(0, "open-files").stdout
    check_equal([name for name in ("01 Report", "02 Report", "01 Budget", "02 Budget") if name in output], ["01 Report", "02 Budget"], "the listed documents")


run_scenario(run_test, "--sites", "1", "--no-delay")
