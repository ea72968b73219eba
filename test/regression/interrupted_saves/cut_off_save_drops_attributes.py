#!/usr/bin/python3
"""An overwrite is cut off by a disconnect. The file must keep its last version, with its extended attributes.

--control opens the file with FILE_OPEN and truncates it.
"""
from client_harness import *


def query_attributes(client):
    query = lambda handle: client.send_request(16, struct.pack("<HBBIHHIII", 41, 1, 15, 4096, 0, 0, 0, 0, 1) + handle + b"\0")
    return get_status(client.with_handle, "plan.dwg", query)


def run(server):
    writer = server.connect(0)
    writer.write_file("plan.dwg", make_content("version 1"))
    writer.with_handle("plan.dwg", lambda handle: writer.set_info(handle, 15, struct.pack("<IBBH", 0, 0, 6, 8) + b"STATUS\0approved"), access=READ_WRITE)
    require(query_attributes(writer) == "STATUS_SUCCESS", "the file has an extended attribute")
    handle = writer.open("plan.dwg", READ_WRITE, OPEN if IS_CONTROL else OVERWRITE_IF)
    writer.set_size(handle, 0)
    writer.write(handle, b"version 2")
    writer.disconnect()
    time.sleep(3)
    check_equal(get_labels(server.wait_for_convergence()), {"plan.dwg": "version 1"}, "the file keeps its content")
    check_equal([query_attributes(client) for client in server.connect_all()], ["STATUS_SUCCESS"] * 2, "the file keeps its extended attribute")


run_scenario(run, "--sites", "2")
