#!/usr/bin/python3
"""clients-7 (B7): a descriptor on a nolease mount has read the second half of a file. A colleague saves it, and the connection is lost.
Another process then opens the file and reads from offset 0, before the kernel reopens that descriptor for the first half.

The descriptor must get one version or an error. The script sends the requests of the kernel. --control leaves the other process out.
"""
import time

from client_harness import IS_CONTROL, READ_ATTRIBUTES, SMBError, check_equal, get_status, run_scenario


def run(server):
    client, generic_read = server.connect(0), 0x80000000

    def read_half(offset):
        return client.read(client.open("rooms.csv", generic_read | READ_ATTRIBUTES, options=0x40, contexts=[(b"QFid", b"")]), offset, 6)

    server.connect(0).write_file("rooms.csv", b"A" * 12)
    second_half = read_half(6)
    server.connect(0).write_file("rooms.csv", b"B" * 12)
    client.disconnect()
    time.sleep(2)
    client.reconnect()
    if not IS_CONTROL:
        get_status(read_half, 0)
    try:
        check_equal(read_half(0) + second_half, b"A" * 12, "one descriptor reads one version")
    except SMBError as error:
        check_equal(len(second_half), 6, f"the descriptor fails with {error} after its first read")


run_scenario(run, "--sites", "1", "--no-delay")
