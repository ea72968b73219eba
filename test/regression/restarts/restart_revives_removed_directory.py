#!/usr/bin/python3
"""handles4-6 (C1): a delete of an open file is followed by a refused create. The file is closed, its directory is removed, and the gateway restarts within 5 s.

The directory must stay removed, as it does without the restart (--control).
"""
import time

from client_harness import IS_CONTROL, check_equal, get_labels, get_status, make_content, require, run_scenario

PATH = "project/plan.dwg"


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.make_directory("project")
    alice.write_file(PATH, make_content("version 1"))
    server.drain(0)
    handle = bob.open(PATH)
    alice.delete(PATH)
    require(get_status(alice.write_file, PATH, b"version 2") == "STATUS_DELETE_PENDING", "the create is refused")
    bob.close(handle)
    alice.delete("project")
    if not IS_CONTROL:
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
    time.sleep(8)
    check_equal(get_labels(server.wait_for_convergence()), {}, "the acknowledged removal of the directory holds")


run_scenario(run_test, "--sites", "2", "--no-delay")
