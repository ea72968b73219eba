#!/usr/bin/python3
"""seeds-910122 (B7): Linux appends to a file of 6 kB, and then writes the first 4,000 bytes of a save in place. A colleague must read a whole version.

The script sends the kernel's requests. With --control the file has 60 kB.
"""
import os

from client_harness import IS_CONTROL, READ_ATTRIBUTES, check, run_scenario

PATH, SIZE, GENERIC_READ_WRITE = "notes.txt", 60000 if IS_CONTROL else 6000, 0xC0000000


def run_test(server):
    linux, colleague = server.connect(0), server.connect(0)

    def open_as_kernel():
        return linux.open(PATH, GENERIC_READ_WRITE | READ_ATTRIBUTES, options=0x40, lease_key=os.urandom(16), contexts=[(b"QFid", b"")])

    colleague.write_file(PATH, b"1" * SIZE)
    handle = open_as_kernel()
    linux.write(handle, b"1" * 10, SIZE)
    linux.close(handle)
    linux.write(open_as_kernel(), b"2" * 4000)
    content = colleague.read_file(PATH)
    check(len(set(content)) == 1, "the colleague reads one version", {chr(value): content.count(value) for value in set(content)})


run_scenario(run_test, "--sites", "1", "--no-delay")
