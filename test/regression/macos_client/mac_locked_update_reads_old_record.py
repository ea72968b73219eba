#!/usr/bin/python3
"""handles4-1 (B8, B13): a Mac and a colleague of its office increment two counters in one file, always under locks.

The Mac's handle has replaced a read-only one. It must read the colleague's flushed update. With --control it first reads at offset 0.
"""
import struct

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario
from macos_model import READ_RIGHTS, READ_WRITE_RIGHTS, SharedHandle

PATH = "counters.dat"


def run_test(server):
    mac, colleague = server.connect(0), server.connect(0)
    mac.close(mac.open("", contexts=[(b"AAPL", struct.pack("<IIQQ", 1, 0, 7, 0))]))
    colleague.write_file(PATH, b"00000000")
    shared = SharedHandle(mac, PATH, READ_RIGHTS)
    handle = mac.open(PATH, READ_WRITE_RIGHTS, options=0x40, lease_key=shared.lease_key)
    mac.close(shared.handle)
    mac.lock_range(handle, 0, 4)
    mac.read(handle, 0, 4)
    mac.unlock_range(handle, 0, 4)

    writer = colleague.open(PATH, READ_WRITE)
    colleague.lock_range(writer, 0, 8)
    colleague.read(writer)
    colleague.write(writer, b"00010001")
    colleague.flush(writer)
    colleague.unlock_range(writer, 0, 8)
    colleague.close(writer)

    mac.lock_range(handle, 0, 8)
    if IS_CONTROL:
        mac.read(handle, 0, 4)
    mac.write(handle, b"%04d" % (int(mac.read(handle, 4, 4)) + 1), 4)
    mac.flush(handle)
    mac.unlock_range(handle, 0, 8)
    mac.close(handle)
    check_equal(server.wait_for_convergence(), {PATH: b"00010002"}, "the second counter has both increments")
    print("conflicts:", server.get_conflict_report())


run_scenario(run_test, "--sites", "1", "--no-delay")
