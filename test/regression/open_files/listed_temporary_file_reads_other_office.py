#!/usr/bin/python3
"""history-2 (B8): two offices use one temporary name. After its device has listed the directory, a program reads the other office's file instead of its own.

--control leaves out the listing.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario


def run_test(server):
    local, remote = server.connect_all()
    server.apply_fault("partition", "site02")
    local.write_file("save1.tmp", b"contract")
    remote.write_file("save1.tmp", b"minutes")
    server.apply_fault("heal", "site02")
    server.wait_for_convergence()
    if not IS_CONTROL:
        local.list_directory()
    check_equal(local.read_file("save1.tmp"), b"contract", "the program reads its own temporary file")
    local.rename("save1.tmp", "contract.doc")
    check_equal(local.read_file("contract.doc"), b"contract", "the program renames its own temporary file")


run_scenario(run_test, "--sites", "2")
