#!/usr/bin/python3
"""handles4-13 (B7): Linux 6.1 has a cached block of an open file, and runs open(O_TRUNC). It overwrites the file, writes that block back and flushes.

The connection ends before its SET_INFO. The file must keep its version. The script sends the kernel's requests. --control ends the connection after the SET_INFO.
"""
import os
import time

from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ_ATTRIBUTES, check, make_content, run_scenario

PATH, GENERIC_WRITE, OLD = "plan.dwg", 0x40000000, make_content("version 1", 16384)


def run_test(server):
    client, lease_key = server.connect(0), os.urandom(16)

    def open_as_kernel(disposition):
        return client.open(PATH, GENERIC_WRITE | READ_ATTRIBUTES, disposition, 0x40, lease_key=lease_key, contexts=[(b"QFid", b"")])

    client.write_file(PATH, OLD)
    earlier, overwriter = open_as_kernel(OPEN), open_as_kernel(OVERWRITE_IF)
    client.write(earlier, b"B" * 4096, 8192)
    client.flush(overwriter)
    if IS_CONTROL:
        client.set_size(overwriter, 0)
    client.disconnect()
    time.sleep(4)
    content = server.wait_for_convergence()[PATH]
    check(content == OLD, "both offices have version 1", f"{len(content)} bytes, {content.count(0)} of them zero")
    print(server.get_conflict_report())


run_scenario(run_test, "--sites", "2", "--no-delay")
