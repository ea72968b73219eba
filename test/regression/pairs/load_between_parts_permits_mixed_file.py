#!/usr/bin/python3
"""journal-16: a save that moves between two serving members becomes a mix if its client reads the file between its two parts (R14, B7).

The client names no previous session. --control leaves out that read.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("bob").write_file("model.3dm", b"ABCD")
    drain_gateway(primary)
    isolate_primary(primary)
    client = primary.connect("ana")
    client.read_file("model.3dm")
    client.write(client.open("model.3dm", READ_WRITE), b"ab")
    client.reconnect(standby.smb_port)
    if not IS_CONTROL:
        client.read_file("model.3dm")
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, b"cd", 2), access=READ_WRITE)
    except SMBError as error:
        log("the application gets", error.name)
    content = standby.connect("bob").read_file("model.3dm")
    check(content in (b"ABCD", b"abcd"), "the file is one whole version", content)


run_scenario(run_test)
