#!/usr/bin/python3
"""A save that moves between two serving members becomes a mix if the client first reads the file's header (R14, B7).

A file manager does that for an icon or a file type. The client names no previous session. --control leaves out that read.
"""
from pairlib import *

SIZE = 1 << 20


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    original, saved = make_content("original", SIZE), make_content("saved", SIZE)
    primary.connect("bob").write_file("model.3dm", original)
    drain_gateway(primary)
    isolate_primary(primary)
    client = primary.connect("ana")
    client.read_file("model.3dm")  # An isolated primary refuses a write in place from a client that has not loaded the file.
    client.write(client.open("model.3dm", READ_WRITE), saved[:SIZE // 2])
    client.reconnect(standby.smb_port)
    if not IS_CONTROL:
        client.with_handle("model.3dm", lambda handle: client.read(handle, 0, 512))
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, saved[SIZE // 2:], SIZE // 2), access=READ_WRITE)
    except SMBError as error:
        log("the application gets", error.name)
    check(standby.connect("bob").read_file("model.3dm") in (original, saved), "the file is one whole version")


run_scenario(run_test)
