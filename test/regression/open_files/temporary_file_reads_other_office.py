#!/usr/bin/python3
"""Two offices use one temporary name. A program that reads its temporary file back must get its own content (B8, S27).

--control uses two names.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario


def run(server):
    local, remote = server.connect_all()
    server.apply_fault("partition", "site02")
    local.write_file("save1.tmp", b"contract")
    remote.write_file("save2.tmp" if IS_CONTROL else "save1.tmp", b"minutes")
    server.apply_fault("heal", "site02")
    server.wait_for_convergence()
    check_equal(local.read_file("save1.tmp"), b"contract", "the program reads its own temporary file")


run_scenario(run, "--sites", "2")
