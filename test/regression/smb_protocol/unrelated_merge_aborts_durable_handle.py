#!/usr/bin/python3
"""A client with unflushed writes on a durable handle loses its connection. Meanwhile two unrelated directories of one name merge.

The reconnect comes within 60 s, so it must work (S4). --control gives the directories different names.
"""
import os
import time

from client_harness import (
    IS_CONTROL,
    LEASE_HANDLE,
    READ_WRITE,
    check_equal,
    get_status,
    make_content,
    require,
    run_scenario,
)


def run(server):
    client, local, remote, lease_key = server.connect(0), server.connect(0), server.connect(1), os.urandom(16)
    client.write_file("plan.dwg", make_content("version 1"))
    server.drain(0)
    server.apply_fault("partition", "site01")
    local.make_directory("minutes")
    remote.make_directory("agenda" if IS_CONTROL else "minutes")
    server.drain(1)
    handle = client.open("plan.dwg", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    require(client.leases[lease_key] & LEASE_HANDLE, "the handle is durable")
    client.write(handle, make_content("version 2"))
    client.disconnect()
    server.apply_fault("heal", "site01")
    server.drain(0, "40s")
    time.sleep(2)
    client.reconnect()
    status = get_status(client.open, "plan.dwg", READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    check_equal(status, "STATUS_SUCCESS", "the durable reconnect works")


run_scenario(run, "--sites", "2")
