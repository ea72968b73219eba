#!/usr/bin/python3
"""report-90: two documents have the same lock file name. An application loads one and closes it, the user previews the other, and the application creates its lock file.

Presence must name the first document. --control omits the preview.
"""
from operator_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, make_content, require, run_scenario, wait_until

NAMES = "01 Report.docx", "02 Report.docx"


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(0, "bob")
    for name in NAMES:
        alice.write_file(name, make_content(name))
    cluster.drain()
    bob.with_handle(NAMES[0], bob.read, access=READ_WRITE, sharing=1)
    if not IS_CONTROL:
        bob.read_file(NAMES[1])
    bob.write(bob.open("~$ Report.docx", READ_WRITE, CREATE, sharing=1), b"\3bob".ljust(162))
    require(wait_until(lambda: "lock file" in cluster.run_command(0, "open-files").stdout, 30, 1), "the lock file is listed")
    output = cluster.run_command(0, "open-files").stdout
    check_equal([name for name in NAMES if name in output], [NAMES[0]], "the listed documents")


run_scenario(run_test, "--sites", "1", "--no-delay")
