#!/usr/bin/python3
"""A LOCK waits for a colleague's lock. Its channel fails silently, and the client replays it on another with the same lock sequence.

Once the colleague unlocks, the replay must be answered, and one unlock must free the range (S1, S3). --control replays after the grant.
"""
import queue
import struct
import time

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, run_scenario
from smb3_channel import FILE_NOT_AVAILABLE, REPLAY_FLAG, Channel

LOCK_COMMAND, LOCK_SEQUENCE, LOCK_FLAGS = 10, 0x11, {"shared": 1, "exclusive": 2}


def run(server):
    colleague = server.connect(0)
    for kind, flags in LOCK_FLAGS.items():
        colleague.write_file(kind, bytes(100))
        held = colleague.open(kind, READ_WRITE)
        colleague.lock_range(held, 0, 10)
        first = Channel(server)
        second, handle = Channel(server, first), first.open(kind, READ_WRITE)
        body = struct.pack("<HHI", 48, 1, LOCK_SEQUENCE) + handle + struct.pack("<QQII", 0, 10, flags, 0)
        first.start_request(LOCK_COMMAND, body)
        time.sleep(2)
        first.drop_incoming_packets()
        second.header_flags = REPLAY_FLAG
        if not IS_CONTROL:
            reply = second.start_request(LOCK_COMMAND, body)
            time.sleep(2)
        colleague.unlock_range(held, 0, 10)
        time.sleep(2)
        first.disconnect()
        if IS_CONTROL:
            reply = second.start_request(LOCK_COMMAND, body)
        try:
            if (status := reply.get(timeout=10)[0]) == FILE_NOT_AVAILABLE:
                status = second.start_request(LOCK_COMMAND, body).get(timeout=10)[0]
        except queue.Empty:
            status = "no reply within 10 s"
        second.header_flags = 0
        if check_equal(status, 0, f"the replay of the {kind} lock succeeds"):
            second.unlock_range(handle, 0, 10)
            check_equal(get_status(colleague.lock_range, held, 0, 10), "STATUS_SUCCESS", f"one unlock frees the {kind} lock")


run_scenario(run, "--sites", "2")
