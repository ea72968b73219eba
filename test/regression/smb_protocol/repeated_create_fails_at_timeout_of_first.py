#!/usr/bin/python3
"""A connection fails before the reply to a durable CREATE of a new file. The client repeats the CREATE with its lease key, and begins to write.

The first open, of which the client knows nothing, times out. The save through the connected handle must not notice (W6, W9, B8).
--control closes the first open. The durable timeout is 5 s in place of the default 60 s.
"""
import os
import struct
import time

from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, get_label, get_status, make_content, run_scenario

PATH, DURABLE_TIMEOUT_SECONDS = "render.mov", 5


def run(server):
    client, lease_key, content = server.connect(0), os.urandom(16), make_content("whole", 131072)

    def create_file():
        context = struct.pack("<I12x", DURABLE_TIMEOUT_SECONDS * 1000) + os.urandom(16)
        return client.open(PATH, READ_WRITE, OPEN_IF, lease_key=lease_key, contexts=[(b"DH2Q", context)])

    first_handle = create_file()
    if IS_CONTROL:
        client.close(first_handle)
    client.disconnect()
    client.reconnect()
    handle = create_file()
    client.write(handle, content[:65536])
    time.sleep(DURABLE_TIMEOUT_SECONDS + 3)
    print("second WRITE:", get_status(client.write, handle, content[65536:], 65536))
    check_equal(get_status(client.close, handle), "STATUS_SUCCESS", "the CLOSE succeeds")
    tree = server.wait_for_convergence()
    check_equal({path: (get_label(actual), actual == content) for path, actual in tree.items()}, {PATH: ("whole", True)}, "both offices have the file")
    print(server.get_conflict_report())


run_scenario(run, "--sites", "2")
