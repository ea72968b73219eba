#!/usr/bin/python3
"""A computer polls for a byte-range lock that a colleague holds, with SMB 3 lock sequence numbers. The gateway restarts, and both reclaim their handles.

The next LOCK must fail while the colleague holds the range (S3, W6). --control only drops the connections.
--kill uses SIGKILL instead of SIGTERM, and --pair kills the primary of a pair.
"""
import os
import struct
import sys
import time

from client_harness import IS_CONTROL, READ_WRITE, SMBError, check_equal, get_status, require, run_scenario, wait_until
from smb3_channel import Channel

PATH, LOCK_OFFSET, BUCKET_INDEX, SEQUENCE_COUNT = "costs.accdb", 1 << 30, 1, 16
LOCK_EXCLUSIVE, UNLOCK = 0x12, 4


class Workstation(Channel):
    """An SMB 3.0 client with one durable handle. It keeps its client GUID, and numbers its LOCK requests as in MS-SMB2 3.2.4.19."""

    guid = property(lambda self: self.client_guid, lambda self, _: None)

    def __init__(self, server):
        self.server, self.client_guid, self.lease_key, self.create_guid, self.sequence = server, os.urandom(16), os.urandom(16), os.urandom(16), 0
        super().__init__(server)
        self.handle = self.open_file((b"DH2Q", bytes(16) + self.create_guid))

    def open_file(self, context):
        return self.open(PATH, READ_WRITE, sharing=3, lease_key=self.lease_key, contexts=[context])

    def reclaim_handle(self):
        self.disconnect()
        try:
            super().__init__(self.server)
        except (OSError, struct.error):
            return False
        self.handle = self.open_file((b"DH2C", self.handle + self.create_guid + bytes(4)))
        return True

    def send_lock_request(self, flags):
        sequence, self.sequence = self.sequence, (self.sequence + 1) % SEQUENCE_COUNT
        body = struct.pack("<HHI", 48, 1, BUCKET_INDEX << 4 | sequence) + self.handle + struct.pack("<QQII", LOCK_OFFSET, 1, flags, 0)
        return get_status(self.send_request, 10, body)

    def read_counter(self):
        return int(self.read(self.handle, 0, 8))

    def write_counter(self, value):
        self.write(self.handle, b"%08d" % value)
        self.flush(self.handle)


def restart_gateway(server):
    if "--pair" in sys.argv:
        is_first_primary = "(site01a) is primary" in server.run_command(0, "pair", "status").stdout
        server.apply_fault("kill", "site01a" if is_first_primary else "site01b")
    else:
        server.apply_fault("kill" if "--kill" in sys.argv else "stop", "site01")
        server.apply_fault("start", "site01")


def run(server):
    server.connect(0).write_file(PATH, b"%08d" % 0 + bytes(65528))
    server.drain(0)
    poller, holder = Workstation(server), Workstation(server)
    time.sleep(1)
    for workstation, flags in (poller, LOCK_EXCLUSIVE), (poller, UNLOCK), (holder, LOCK_EXCLUSIVE):
        require(workstation.send_lock_request(flags) == "STATUS_SUCCESS", f"a LOCK with flags={flags} succeeds")
    time.sleep(1)
    for _ in range(SEQUENCE_COUNT - 1):
        require(poller.send_lock_request(LOCK_EXCLUSIVE) == "STATUS_LOCK_NOT_GRANTED", "the held range is refused")
    if not IS_CONTROL:
        restart_gateway(server)
    for workstation in poller, holder:
        require(wait_until(workstation.reclaim_handle, 45), "the handle is reclaimed")
    holder_value, status = holder.read_counter(), poller.send_lock_request(LOCK_EXCLUSIVE)
    has_two_holders = not check_equal(status, "STATUS_LOCK_NOT_GRANTED", "a second computer is refused the held exclusive lock")
    poller_value = poller.read_counter()
    holder.write_counter(holder_value + 1)
    require(holder.send_lock_request(UNLOCK) == "STATUS_SUCCESS", "the colleague still held the lock")
    if not has_two_holders:
        require(poller.send_lock_request(LOCK_EXCLUSIVE) == "STATUS_SUCCESS", "the free range is granted")
        poller_value = poller.read_counter()
    poller.write_counter(poller_value + 1)
    for workstation in holder, poller:
        try:
            workstation.close(workstation.handle)
        except SMBError as error:
            print("CLOSE:", error.name)
    tree = server.connect(0).read_tree() if "--pair" in sys.argv else server.wait_for_convergence()
    check_equal({path: int(content[:8]) for path, content in tree.items()}, {PATH: 2}, "the counter has both increments")
    if "--pair" not in sys.argv:
        print("reports:", [server.run_command(0, "conflicts", *arguments).stdout.strip() for arguments in ([], ["--auxiliary"])])


run_scenario(run, "--sites", "2", *(["--pairs"] if "--pair" in sys.argv else []))
