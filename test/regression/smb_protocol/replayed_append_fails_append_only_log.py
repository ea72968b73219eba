#!/usr/bin/python3
"""A log's ACL allows reading and appending only. A channel fails before the reply to an append, and the client replays it on another.

The replay and the CLOSE must succeed, and the log must have each row once (S1, W5). --control leaves out the replay.
"""
import struct

from client_harness import IS_CONTROL, READ, check_equal, get_status, run_scenario
from smb3_channel import REPLAY_FLAG, Channel

PATH, APPEND_DATA, WRITE_DAC, EVERYONE_SID = "audit.log", 4, 0x40000, bytes([1, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0])


def run(server):
    owner = server.connect(0)
    owner.write_file(PATH, b"row 1\n")
    entry = struct.pack("<BBHI", 0, 0, 8 + len(EVERYONE_SID), READ | APPEND_DATA) + EVERYONE_SID
    descriptor = struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(entry), 1, 0) + entry
    owner.with_handle(PATH, lambda handle: owner.send_request(17, struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4) + handle + descriptor), access=WRITE_DAC)
    first = Channel(server)
    second, handle = Channel(server, first), first.open(PATH, READ | APPEND_DATA)
    first.write(handle, b"row 2\n", 6)
    first.write(handle, b"row 3\n", 12)
    first.disconnect()
    if not IS_CONTROL:
        second.header_flags = REPLAY_FLAG
        check_equal(get_status(second.write, handle, b"row 3\n", 12), "STATUS_SUCCESS", "the replay succeeds")
        second.header_flags = 0
    second.write(handle, b"row 4\n", 18)
    check_equal(get_status(second.close, handle), "STATUS_SUCCESS", "the CLOSE succeeds")
    check_equal(server.wait_for_convergence(), {PATH: b"row 1\nrow 2\nrow 3\nrow 4\n"}, "the log has each row once")
    print(server.get_conflict_report())


run_scenario(run, "--sites", "2")
