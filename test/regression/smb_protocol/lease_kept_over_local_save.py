#!/usr/bin/python3
"""While a colleague's save is written but not closed, a client opens the file for attributes and then for reading, with one lease key.

It reads the previous version. After the colleague's CLOSE it must not still have read caching for those bytes.
--control leaves out the open for attributes.
"""
from client_harness import *


def run(server):
    writer, reader, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    writer.write_file("plan.dwg", make_content("version 1"))
    write_handle = writer.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    writer.write(write_handle, make_content("version 2"))
    attribute_handle = None if IS_CONTROL else reader.open("plan.dwg", READ_ATTRIBUTES, lease_key=lease_key)
    label = get_label(reader.read(reader.open("plan.dwg", lease_key=lease_key)))
    if attribute_handle:
        reader.close(attribute_handle)
    writer.close(write_handle)
    is_coherent = wait_until(lambda: label == "version 2" or not reader.leases.get(lease_key, 0) & LEASE_READ, 40)
    check(is_coherent, "within 40 s of the save, the reader has version 2 or no read caching", f"{label!r} with lease state {reader.leases.get(lease_key)}")


run_scenario(run, "--sites", "2")
