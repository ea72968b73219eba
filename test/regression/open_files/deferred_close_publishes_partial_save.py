#!/usr/bin/python3
"""A save in place appends its data and then updates the header. The client's deferred CLOSE of an earlier handle arrives after the first write.

The client is then disconnected, so the file must keep its last version (B7, C5). --control sends that CLOSE before the write.
"""
import os
import time

from client_harness import IS_CONTROL, LEASE_HANDLE, READ_WRITE, check_equal, require, run_scenario

OPLOCK_BREAK = 18


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("table.dbf", b"rows=1;row 1;")
    older = client.open("table.dbf", READ_WRITE, lease_key=lease_key)
    client.read(older)
    newer = client.open("table.dbf", READ_WRITE, lease_key=lease_key)
    require(client.leases[lease_key] & LEASE_HANDLE, "the client may defer a CLOSE")
    # A client closes its cached handles before it acknowledges a break. A later CLOSE is an application's.
    start_request = client.start_request
    client.start_request = lambda command, *arguments: None if command == OPLOCK_BREAK else start_request(command, *arguments)
    if IS_CONTROL:
        client.close(older)
    client.write(newer, b"ro", 13)
    if not IS_CONTROL:
        client.close(older)
    client.disconnect()
    time.sleep(2)
    check_equal(server.wait_for_convergence(), {"table.dbf": b"rows=1;row 1;"}, "the file keeps its last version")


run_scenario(run, "--sites", "2", "--no-delay")
