#!/usr/bin/python3
"""A read-only handle is opened while its file is being created, or while its own computer has the file open for writing.

That writer closes, and the handle reads half of the file. A colleague overwrites it. The second half must be of the same version, or fail (B7, C8).
--control opens the reader after the writer's close.
"""
import os

from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, SMBError, check, run_scenario

SIZE = 8192


def run(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    alice.write_file("existing.dwg", b"A" * SIZE)
    for path, writer, lease_key in [("new.dwg", alice, None), ("existing.dwg", bob, os.urandom(16))]:
        write_handle = writer.open(path, READ_WRITE, OPEN_IF, lease_key=lease_key)
        writer.write(write_handle, b"A" * SIZE)
        read_handle = None if IS_CONTROL else bob.open(path, lease_key=lease_key)
        writer.close(write_handle)
        read_handle = read_handle or bob.open(path, lease_key=lease_key)
        content = bob.read(read_handle, 0, SIZE // 2)
        carol.read_file(path)
        carol.write_file(path, b"B" * SIZE)
        try:
            content += bob.read(read_handle, SIZE // 2)
        except SMBError:
            continue
        check(content == b"A" * SIZE, f"one handle reads one version of {path}", f"A={content.count(b'A')} B={content.count(b'B')}")


run_scenario(run, "--sites", "1")
