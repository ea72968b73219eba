#!/usr/bin/python3
"""restart2-4: a file is open while another office saves it. Later a computer loads that save and deletes the file. The gateway restarts before the last close.

The answered delete must take effect at that close, as it does without the restart (W6). --control only drops the connections.
"""
import os
import time

from client_harness import DELETE, IS_CONTROL, READ, check_equal, require, run_scenario

PATH, ACCESS = "plan.dwg", READ | DELETE


def run(server):
    local, remote = server.connect_all()
    local.write_file(PATH, b"first")
    server.wait_for_convergence()
    lease_key = os.urandom(16)
    handle = local.open(PATH, ACCESS, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    remote.write_file(PATH, remote.read_file(PATH) + b" and second")
    server.drain(1)
    time.sleep(5)
    require(local.read_file(PATH) == b"first and second", "the deleter has loaded the other office's save")
    local.set_info(handle, 13, b"\1")
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    local.disconnect()
    local.reconnect()
    local.open(PATH, ACCESS, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    local.close(handle)
    check_equal(server.wait_for_convergence(), {}, "the file is deleted")


run_scenario(run, "--sites", "2")
