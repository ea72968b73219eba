#!/usr/bin/python3
"""clients9-4: one computer flushes a named stream, and deletes the file while its handles are open. The gateway restarts before they close.

The file must be gone, as without the restart (W6, ruling 3). --control only drops the connection.
"""
import os

from client_harness import IS_CONTROL, OPEN_IF, READ, READ_WRITE, check_equal, run_scenario

FILE_COUNT = 20


def run_test(server):
    client, opens = server.connect(0), []
    for index in range(FILE_COUNT):
        name = f"plan{index}.dwg"
        client.write_file(name, b"drawing")
        for path, access in (name, READ), (f"{name}:notes", READ_WRITE):
            lease_key = os.urandom(16)
            handle = client.open(path, access, OPEN_IF, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
            opens.append((path, access, lease_key, handle))
        client.write(handle, b"note")
        client.flush(handle)
        client.delete(name)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    for path, access, lease_key, handle in opens:
        client.open(path, access, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    for *_, handle in reversed(opens):
        client.close(handle)
    check_equal(list(server.wait_for_convergence()), [], "the deleted files leave no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
