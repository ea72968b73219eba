#!/usr/bin/python3
"""journal-30: a drawing is open in one office, and denies writers. A user of another office who once read an earlier version opens it for editing, and gets no sharing violation.

--control: that user has never read it.
"""
from operator_harness import IS_CONTROL, READ_WRITE, SMBError, check_equal, make_content, require, run_scenario, wait_until

PATH = "tower/plan.dwg"


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(1, "bob")
    alice.make_directory("tower")
    alice.write_file(PATH, make_content("version 1"))
    require(wait_until(lambda: "plan.dwg" in bob.list_directory("tower"), 60), "site02 lists the drawing")
    if not IS_CONTROL:
        bob.read_file(PATH)
    alice.write_file(PATH, make_content("version 2", 5000))
    require(wait_until(lambda: bob.list_directory("tower")["plan.dwg"].size == 5000, 60), "site02 lists version 2")
    alice.open(PATH, READ_WRITE, sharing=1)
    require(wait_until(lambda: "plan.dwg" in cluster.run_command(1, "open-files").stdout, 60, 1), "site02 lists the editor")
    status = "STATUS_SUCCESS"
    try:
        bob.open(PATH, READ_WRITE, sharing=1)
    except SMBError as error:
        status = error.name
    check_equal(status, "STATUS_SHARING_VIOLATION", "the status of the second editor's open")


run_scenario(run_test, "--sites", "2", "--no-delay", "--gateway-config", '[[directories]]\npath = "tower"\nshare_modes_between_offices = true\n')
