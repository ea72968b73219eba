#!/usr/bin/python3
"""simulation-1 (B7): a Mac's program has read half of a file. A colleague of its office begins a save in place. A second program opens the file
for writing, so macOS moves the first to the new handle.

The first program must read one version. --control leaves the second program out.
"""
import struct

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario
from macos_model import READ_RIGHTS, READ_WRITE_RIGHTS, SharedHandle


def run(server):
    mac, colleague = server.connect(0), server.connect(0)
    mac.close(mac.open("", contexts=[(b"AAPL", struct.pack("<IIQQ", 1, 0, 7, 0))]))
    colleague.write_file("plan.dwg", b"0" * 12)
    shared = SharedHandle(mac, "plan.dwg", READ_RIGHTS)
    content, handle = mac.read(shared.handle, 0, 6), shared.handle
    colleague.write(colleague.open("plan.dwg", READ_WRITE), b"A" * 12)
    if not IS_CONTROL:
        handle = mac.open("plan.dwg", READ_WRITE_RIGHTS, options=0x40, lease_key=shared.lease_key)
        mac.close(shared.handle)
    check_equal(content + mac.read(handle, 6), b"0" * 12, "one descriptor reads one version")


run_scenario(run, "--sites", "1", "--no-delay")
