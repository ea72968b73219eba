#!/usr/bin/python3
"""assumptions2-5: Linux 6.18 or later truncates a file through a handle with a deferred CLOSE, before its overwriting CREATE.
A colleague lists the directory between the two, and the writer's connection is lost in the overwrite.

The file must keep its previous version. The script sends the kernel's requests. --control omits the listing.
"""
import os
import time

from client_harness import IS_CONTROL, LEASE_HANDLE, OPEN_IF, OVERWRITE_IF, READ_ATTRIBUTES, check_equal, run_scenario

PATH, GENERIC_WRITE, NON_DIRECTORY_OPTION, PREVIOUS_CONTENT = "plan.dwg", 0x40000000, 0x40, b"A" * 100000


def run_test(server):
    client, colleague, lease_key = server.connect(0), server.connect(0), os.urandom(16)

    def open_as_kernel(disposition):
        return client.open(PATH, GENERIC_WRITE | READ_ATTRIBUTES, disposition, NON_DIRECTORY_OPTION, lease_key=lease_key, contexts=[(b"QFid", b"")])

    def truncate_as_kernel(handle):
        client.flush(handle)
        client.set_size(handle, 0)

    colleague.write_file(PATH, PREVIOUS_CONTENT)
    server.drain(0)
    deferred_handle = open_as_kernel(OPEN_IF)
    if client.leases[lease_key] & LEASE_HANDLE:
        truncate_as_kernel(deferred_handle)
    client.close(deferred_handle)
    if not IS_CONTROL:
        colleague.list_directory()
    truncate_as_kernel(open_as_kernel(OVERWRITE_IF))
    client.disconnect()
    time.sleep(5)
    check_equal(len(server.wait_for_convergence()[PATH]), len(PREVIOUS_CONTENT), f"size of {PATH}")


run_scenario(run_test, "--sites", "1", "--no-delay")
