#!/usr/bin/python3
"""Alice sets an attribute and an extended attribute during her overwrite. Another office sets different ones, which arrive before her CLOSE.

The file must have all four (C20), as it does if the colleague is in her office. --control puts the colleague there.
"""
import struct

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, check_equal, require, run_scenario, wait_until

HIDDEN, ARCHIVE, NOT_CONTENT_INDEXED = 0x2, 0x20, 0x2000
METADATA_ACCESS = 0x198
FILE_FULL_EA_INFORMATION = 15


def set_metadata(client, handle, attribute, name):
    client.set_info(handle, FILE_FULL_EA_INFORMATION, struct.pack("<IBBH", 0, 0, len(name), 1) + name + b"\0x")
    client.set_basic_info(handle, attributes=client.query_metadata(handle).attributes | attribute)


def run(server):
    alice, observer, bob = server.connect(0), server.connect(0), server.connect(0 if IS_CONTROL else 1)
    alice.write_file("plan.dwg", b"version 1")
    server.wait_for_convergence()
    overwrite = alice.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    set_metadata(alice, overwrite, NOT_CONTENT_INDEXED, b"AUTHOR")
    alice.write(overwrite, b"version 2")
    bob.with_handle("plan.dwg", lambda handle: set_metadata(bob, handle, HIDDEN, b"PROJECT"), access=METADATA_ACCESS)
    require(wait_until(lambda: observer.get_metadata("plan.dwg").attributes & HIDDEN), "Bob's changes arrive")
    alice.close(overwrite)
    server.wait_for_convergence()
    check_equal(hex(bob.get_metadata("plan.dwg").attributes), hex(HIDDEN | ARCHIVE | NOT_CONTENT_INDEXED), "attributes")
    query = struct.pack("<HBBIHHIII", 41, 1, FILE_FULL_EA_INFORMATION, 4096, 0, 0, 0, 0, 1)
    entries = bob.with_handle("plan.dwg", lambda handle: bob.send_request(16, query + handle + b"\0")[8:])
    check(b"AUTHOR" in entries and b"PROJECT" in entries, "the file has both extended attributes", entries)


run_scenario(run, "--sites", "2", "--no-delay")
