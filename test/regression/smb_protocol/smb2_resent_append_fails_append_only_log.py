#!/usr/bin/python3
"""clients7-4 (S1, W5): a log's ACL allows reading and appending only. An SMB 2.1 client reclaims its durable handle and resends its last append, which has no replay flag.

The append and the CLOSE must succeed, and the log must have each row once. --control does not resend it.
"""
import os
import struct

from client_harness import IS_CONTROL, READ, check_equal, get_status, run_scenario

PATH, APPEND_DATA, WRITE_DAC, EVERYONE_SID = "audit.log", 4, 0x40000, bytes([1, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0])


def run_test(server):
    owner, client, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    owner.write_file(PATH, b"row 1\n")
    entry = struct.pack("<BBHI", 0, 0, 8 + len(EVERYONE_SID), READ | APPEND_DATA) + EVERYONE_SID
    descriptor = struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(entry), 1, 0) + entry
    owner.with_handle(PATH, lambda handle: owner.send_request(17, struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4) + handle + descriptor), access=WRITE_DAC)
    handle = client.open(PATH, READ | APPEND_DATA, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.write(handle, b"row 2\n", 6)
    client.disconnect()
    client.reconnect()
    handle = client.open(PATH, READ | APPEND_DATA, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    if not IS_CONTROL:
        check_equal(get_status(client.write, handle, b"row 2\n", 6), "STATUS_SUCCESS", "the resent append succeeds")
    check_equal(get_status(client.close, handle), "STATUS_SUCCESS", "the CLOSE succeeds")
    check_equal(server.wait_for_convergence(), {PATH: b"row 1\nrow 2\n"}, "the log has each row once")


run_scenario(run_test, "--sites", "1", "--no-delay")
