#!/usr/bin/python3
"""tree2-8: two offices make the directory ".tmp" at once, and the later device watches the other's under its substitute name.

It must be told of a new file there (S3). --control uses an ordinary name.
"""
import queue
import struct

from client_harness import IS_CONTROL, check, require, run_scenario, wait_until

CHANGE_NOTIFY, FILTER_FILE_NAME = 15, 1


def run_test(server):
    ana, ben = server.connect_all()
    name = "work" if IS_CONTROL else ".tmp"
    server.apply_fault("partition", "site02")
    for client, file_name in (ana, "ana.txt"), (ben, "ben.txt"):
        client.make_directory(name)
        client.write_file(f"{name}/{file_name}", b"content")
    server.drain(0)
    server.apply_fault("heal", "site02")
    server.drain(1)

    def find_directory():
        return next((path for path in ben.list_directory("") if "ana.txt" in ben.list_directory(path)), None)

    require(wait_until(find_directory), "the later device lists the other office's directory")
    handle = ben.open(find_directory(), options=1)
    reply = ben.start_request(CHANGE_NOTIFY, struct.pack("<HHI", 32, 0, 65536) + handle + struct.pack("<II", FILTER_FILE_NAME, 0))
    ben.list_directory("")
    ana.write_file(f"{name}/later.txt", b"content")
    try:
        status, body = reply.get(timeout=30)
    except queue.Empty:
        status, body = None, b""
    check(status == 0 and "later.txt".encode("utf-16le") in body, "the watcher is told of the new file", status)


run_scenario(run_test, "--sites", "2")
