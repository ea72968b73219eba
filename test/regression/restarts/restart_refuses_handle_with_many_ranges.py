#!/usr/bin/python3
"""restart2-2: a program updates 17,000 separate records of a file through a durable handle. The gateway is stopped and started (W6).

The handle must be reclaimed, and its close must save every record. --control only drops the connection.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, get_status, run_scenario

PATH, RECORD_COUNT, RECORD_BYTES, FIELD = "table.dat", 17000, 64, b"x" * 16


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file(PATH, bytes(RECORD_COUNT * RECORD_BYTES))
    handle = client.open(PATH, READ_WRITE, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.read(handle)
    for index in range(RECORD_COUNT):
        client.write(handle, FIELD, index * RECORD_BYTES)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    status = get_status(client.open, PATH, READ_WRITE, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    if check_equal(status, "STATUS_SUCCESS", "the handle is reclaimed"):
        client.close(handle)
        check(server.connect(0).read_file(PATH) == FIELD.ljust(RECORD_BYTES, b"\0") * RECORD_COUNT, "the file has every record")
    print(server.get_conflict_report())


run_scenario(run, "--sites", "2")
