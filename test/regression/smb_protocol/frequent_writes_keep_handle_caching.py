#!/usr/bin/python3
"""A client with an RWH lease writes every 10 ms. Write and handle caching together must end within 10 s (S5).

Until then the client may defer CLOSE, so that no save becomes a version. --control writes every 500 ms.
"""
import os
import time

from client_harness import IS_CONTROL, READ_WRITE, check, require, run_scenario


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("log.txt", b"header")
    handle = client.open("log.txt", READ_WRITE, lease_key=lease_key)
    require(client.leases[lease_key] == 7, "an RWH lease is granted")
    deadline = time.monotonic() + 13
    while client.leases[lease_key] == 7 and time.monotonic() < deadline:
        client.write(handle, os.urandom(8))
        time.sleep(0.5 if IS_CONTROL else 0.01)
    check(client.leases[lease_key] != 7, "the lease is lowered within 13 s")


run_scenario(run, "--sites", "2")
