#!/usr/bin/python3
"""journal-20 (B8): a Mac's previewer has a file open. A colleague saves it. An editor on the Mac then opens it for writing.

The editor must read that save. With --control the previewer has closed the file.
"""
import struct

from client_harness import IS_CONTROL, check_equal, run_scenario
from macos_model import READ_RIGHTS, READ_WRITE_RIGHTS, SharedHandle


def run(server):
    mac, colleague = server.connect(0), server.connect(0)
    mac.close(mac.open("", contexts=[(b"AAPL", struct.pack("<IIQQ", 1, 0, 7, 0))]))
    colleague.write_file("plan.dwg", b"0" * 12)
    shared = SharedHandle(mac, "plan.dwg", READ_RIGHTS)
    mac.read(shared.handle)
    if IS_CONTROL:
        mac.close(shared.handle)
    colleague.write_file("plan.dwg", b"A" * 12)
    handle = mac.open("plan.dwg", READ_WRITE_RIGHTS, options=0x40, lease_key=shared.lease_key)
    check_equal(mac.read(handle), b"A" * 12, "the editor reads the current version")


run_scenario(run, "--sites", "1", "--no-delay")
