#!/usr/bin/python3
"""A client's connection fails silently. It connects again without PreviousSessionId, and gets a read lease. Another office saves the file.

The break goes to the old connection, which is then reset. The new one must get it, or end (S5, B5). --control resets the old one first.
"""
import ctypes
import os
import socket
import struct
import time

from client_harness import (
    IS_CONTROL,
    LEASE_READ,
    check,
    get_label,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)

SO_ATTACH_FILTER = 26


def run(server):
    client, author = server.connect_all()
    lease_key, old_socket, observer = os.urandom(16), client.socket, server.connect(0)
    author.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: observer.exists("plan.dwg")), "the file reaches site01")
    drop_all_program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    old_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all_program)))
    client.reconnect()
    client.read(client.open("plan.dwg", lease_key=lease_key, lease_state=3))
    require(client.leases[lease_key] & LEASE_READ, "read caching is granted")
    if IS_CONTROL:
        old_socket.shutdown(socket.SHUT_RDWR)
        time.sleep(2)
    author.write_file("plan.dwg", make_content("version 2"))
    require(wait_until(lambda: get_label(observer.read_file("plan.dwg")) == "version 2"), "version 2 reaches site01")
    if not IS_CONTROL:
        old_socket.shutdown(socket.SHUT_RDWR)
    is_broken = wait_until(lambda: not client.leases[lease_key] & LEASE_READ or get_status(client.list_directory) != "STATUS_SUCCESS", 40, 1)
    check(is_broken, "within 40 s, the new session gets the break or ends", f"lease state {client.leases[lease_key]}")


run_scenario(run, "--sites", "2")
