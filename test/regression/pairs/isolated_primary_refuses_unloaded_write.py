#!/usr/bin/python3
"""pairs1-1: a primary that reaches neither its peer nor the store refuses a write in place to a file that the client has not read.

Saves must be accepted in an outage. --control reads the file first.
"""
from pairlib import IS_CONTROL, READ_WRITE, SMBError, check, drain_gateway, isolate_primary, run_scenario


def run_test(cluster):
    primary, _ = cluster.start_pair("london")
    primary.connect("bob").write_file("model.3dm", b"ABCD")
    drain_gateway(primary)
    client = primary.connect("ana")
    isolate_primary(primary)
    if IS_CONTROL:
        client.read_file("model.3dm")
    try:
        client.with_handle("model.3dm", lambda handle: client.write(handle, b"abcd"), access=READ_WRITE)
    except SMBError as error:
        print("the application gets", error.name)
    content = client.read_file("model.3dm")
    check(content == b"abcd", "the save is accepted", content)


run_scenario(run_test)
