#!/usr/bin/python3
"""A read-only handle locks one byte far beyond the end of the file, as OLE compound files do at every open. It must still read one version.

--control takes no lock.
"""
from client_harness import *

OLD, NEW = b"A" * 8192, b"B" * 8192


def run(server):
    writer, reader = server.connect(0), server.connect(0)
    writer.write_file("model.rvt", OLD)
    handle = reader.open("model.rvt")
    if not IS_CONTROL:
        reader.lock_range(handle, 0x7FFFFF93, 1)
    content = reader.read(handle, 0, 4096)
    writer.write_file("model.rvt", NEW)
    try:
        content += reader.read(handle, 4096)
    except SMBError as error:
        return print("the second read fails with", error)
    check(content == OLD, "the read-only handle reads one version", dict(collections.Counter(content.decode())))


run_scenario(run, "--sites", "2")
