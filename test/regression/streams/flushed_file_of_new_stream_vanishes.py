#!/usr/bin/python3
"""A program creates a file by opening a named stream of it, and then opens and flushes the empty file itself. It must survive a kill (C1).

--control creates the file before the stream.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, run_scenario


def run(server):
    client = server.connect(0)
    paths = ["plan.dwg", "plan.dwg:tag"] if IS_CONTROL else ["plan.dwg:tag", "plan.dwg"]
    handles = {path: client.open(path, READ_WRITE, OPEN_IF) for path in paths}
    client.flush(handles["plan.dwg"])
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    check_equal(server.wait_for_convergence(), {"plan.dwg": b""}, "the flushed file exists")


run_scenario(run, "--sites", "1", "--no-delay")
