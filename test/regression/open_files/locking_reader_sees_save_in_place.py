#!/usr/bin/python3
"""A read-only handle with a lock beyond the end must read one version across a save in place (B7, C8).

--control takes no lock.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario


def run(server):
    writer, reader = server.connect(0), server.connect(0)
    writer.write_file("model.rvt", b"A" * 8192)
    handle = reader.open("model.rvt")
    if not IS_CONTROL:
        reader.lock_range(handle, 0x7FFFFF93, 1)
    content = reader.read(handle, 0, 4096)
    writer.with_handle("model.rvt", lambda opened: writer.write(opened, b"B" * 8192), access=READ_WRITE)
    content += reader.read(handle, 4096)
    check(content == b"A" * 8192, "the handle reads one version", f"{content.count(b'B')} new bytes")


run_scenario(run, "--sites", "2")
