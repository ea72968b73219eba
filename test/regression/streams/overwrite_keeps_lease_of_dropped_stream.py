#!/usr/bin/python3
"""A client caches a named stream under a lease. A colleague of the same office overwrites the file, which removes the stream.

The lease must be broken, or the client goes on reading the removed stream from its cache (B8, S4). --control overwrites from the other office.
"""
import os

from client_harness import (
    IS_CONTROL,
    LEASE_READ,
    check,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)

STREAM = "plan.dwg:AFP_Resource"


def run(server):
    client, colleague, lease_key = server.connect(0), server.connect(1 if IS_CONTROL else 0), os.urandom(16)
    client.write_file("plan.dwg", make_content("version 1"))
    client.write_file(STREAM, make_content("resource fork 1"))
    require(wait_until(lambda: colleague.read_file(STREAM) and colleague.read_file("plan.dwg")), "the colleague has version 1")
    server.drain(0)
    client.read(client.open(STREAM, lease_key=lease_key))
    require(client.leases[lease_key] & LEASE_READ, "the stream gets read caching")
    if get_status(colleague.write_file, "plan.dwg", make_content("version 2")) == "STATUS_SHARING_VIOLATION":
        return  # The open stream may also forbid the overwrite.
    require(wait_until(lambda: not client.exists(STREAM)), "the overwrite removes the stream")
    check(wait_until(lambda: not client.leases[lease_key] & LEASE_READ, 10), "read caching of the removed stream ends", client.leases[lease_key])


run_scenario(run, "--sites", "2")
