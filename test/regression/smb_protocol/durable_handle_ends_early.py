#!/usr/bin/python3
"""A client loses its connection in mid-save, and reclaims its durable handle within seconds. Nobody has changed the file's data.

The reconnect must succeed (S4) although, meanwhile, (1) the client has reclaimed its read handle of that file first, (2) another office has
tagged the file, or (3) another office has renamed the directory before the gateway could notice the loss. --control leaves those three out.
"""
import os
import struct
import time

from client_harness import (
    IS_CONTROL,
    READ,
    READ_WRITE,
    check_equal,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)
from smb3_channel import Channel

DURABLE_REQUEST = [(b"DHnQ", bytes(16))]


def check_reconnect(server, path, interfere):
    client, lease_key = server.connect(0), os.urandom(16)
    handles = {access: client.open(path, access, lease_key=lease_key, contexts=DURABLE_REQUEST) for access in (READ, READ_WRITE)}

    def reclaim_handle(access):
        return get_status(client.open, path, access, lease_key=lease_key, contexts=[(b"DHnC", handles[access])])

    Channel.drop_incoming_packets(client)  # So no break is acknowledged before the loss.
    client.start_request(9, struct.pack("<HHIQ", 49, 112, 4, 0) + handles[READ_WRITE] + bytes(16) + b"edit")
    time.sleep(1)
    interfere(client, reclaim_handle)
    check_equal(reclaim_handle(READ_WRITE), "STATUS_SUCCESS", f"the write handle of {path} is reclaimed")


def run(server):
    observer, colleague = server.connect_all()
    observer.make_directory("project")
    for path in ("opened_twice.dwg", "tagged.dwg", "project/plan.dwg"):
        observer.write_file(path, make_content(path))
    server.wait_for_convergence()

    def reclaim_reader(client, reclaim_handle):
        client.disconnect()
        client.reconnect()
        require(IS_CONTROL or reclaim_handle(READ) == "STATUS_SUCCESS", "the read handle is reclaimed")
        time.sleep(2)

    def tag_file(client, _):
        client.disconnect()
        time.sleep(1)
        if not IS_CONTROL:
            colleague.write_file("tagged.dwg:tag", b"red")
            server.drain(1)
            colleague.write_file("marker", b"later")  # The save in progress hides the tag at site01.
            require(wait_until(lambda: observer.exists("marker")), "the tag reaches site01")
        time.sleep(1)
        client.reconnect()

    def rename_directory(client, _):
        if not IS_CONTROL:
            colleague.rename("project", "tower")
            require(wait_until(lambda: observer.exists("tower")), "the rename reaches site01")
        time.sleep(3)
        client.disconnect()
        client.reconnect()

    check_reconnect(server, "opened_twice.dwg", reclaim_reader)
    check_reconnect(server, "tagged.dwg", tag_file)
    check_reconnect(server, "project/plan.dwg", rename_directory)


run_scenario(run, "--sites", "2")
