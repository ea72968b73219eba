#!/usr/bin/python3
"""A named stream of a directory: a reader during a save, a refused save, and a save that is cut off by a disconnect.

--control uses a named stream of a file.
"""
from client_harness import *

OLD, NEW = b"A" * 8192, b"B" * 8192


def run(server):
    writer, reader = server.connect(0), server.connect(0)
    if not IS_CONTROL:
        writer.make_directory("item")
    writer.write_file("item:notes", OLD)
    handle = reader.open("item:notes")
    content = reader.read(handle, 0, 4096)
    writer.write_file("item:notes", NEW)
    content += reader.read(handle, 4096)
    reader.close(handle)
    check(content in (OLD, NEW), "a read-only handle reads one version", dict(collections.Counter(content.decode())))

    handle = writer.open("item:notes", READ_WRITE, OVERWRITE_IF)
    writer.write(handle, b"C" * 100)
    require(get_status(writer.write, handle, b"C", 64 << 20) != "STATUS_SUCCESS", "a write beyond the size limit is refused")
    check(get_status(writer.close, handle) != "STATUS_SUCCESS", "CLOSE fails after a refused write")
    check(reader.read_file("item:notes") == NEW, "the last version stays after a refused write", f"{len(reader.read_file('item:notes'))} bytes")

    writer.write_file("item:notes", OLD)
    writer.write(writer.open("item:notes", READ_WRITE, OVERWRITE_IF), b"D" * 100)
    writer.disconnect()
    time.sleep(3)
    check(reader.read_file("item:notes") == OLD, "the last version stays after a disconnect", f"{len(reader.read_file('item:notes'))} bytes")


run_scenario(run, "--sites", "2")
