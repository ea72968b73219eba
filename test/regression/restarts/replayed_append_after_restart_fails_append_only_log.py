#!/usr/bin/python3
"""clients7-4 (W5, W6): a client with only the right to append has missed the answer to a write. The gateway is stopped and started, and the
client reclaims its handle and replays that write.

The replay must succeed. --control only drops the connection.
"""
import os
import struct

from client_harness import IS_CONTROL, READ, check_equal, get_status, run_scenario
from smb3_channel import REPLAY_FLAG, Channel


def run(server):
    owner, append_data, write_dac, everyone_sid = server.connect(0), 4, 0x40000, bytes([1, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0])
    owner.write_file("audit.log", b"row 1\n")
    entry = struct.pack("<BBHI", 0, 0, 8 + len(everyone_sid), READ | append_data) + everyone_sid
    descriptor = struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(entry), 1, 0) + entry
    request = struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4)
    owner.with_handle("audit.log", lambda handle: owner.send_request(17, request + handle + descriptor), access=write_dac)
    client, lease_key = Channel(server), os.urandom(16)
    handle = client.open("audit.log", READ | append_data, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
    client.write(handle, b"row 2\n", 6)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client = Channel(server, guid=client.guid)
    client.open("audit.log", READ | append_data, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    client.header_flags = REPLAY_FLAG
    check_equal(get_status(client.write, handle, b"row 2\n", 6), "STATUS_SUCCESS", "the replay succeeds")


run_scenario(run, "--sites", "1", "--no-delay")
