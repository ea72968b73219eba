#!/usr/bin/python3
"""Another office renames a file that has unflushed writes here. If the old name is still listed, it must open, because every handle shares everything.

--control flushes the write.
"""
from client_harness import *


def run(server):
    writer, reader, remote = server.connect(0), server.connect(0), server.connect(1)
    writer.write_file("site.log", make_content("version 1"))
    require(wait_until(lambda: remote.read_file("site.log")), "the file reaches site02")
    handle = writer.open("site.log", READ_WRITE)
    remote.rename("site.log", "site-2026.log")
    require(wait_until(lambda: not reader.exists("site.log")), "the rename reaches site01")
    writer.write(handle, b"line", 4096)
    if IS_CONTROL:
        writer.flush(handle)
    expected = "STATUS_SUCCESS" if "site.log" in reader.list_directory() else "STATUS_OBJECT_NAME_NOT_FOUND"
    check_equal(get_status(reader.read_file, "site.log"), expected, "an open agrees with the listing")


run_scenario(run, "--sites", "2")
