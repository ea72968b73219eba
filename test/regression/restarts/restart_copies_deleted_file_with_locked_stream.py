#!/usr/bin/python3
"""clients9-4: one computer flushes a named stream under a lock, and deletes the file while that handle is open. The gateway restarts before it closes.
The file must be gone, as without the restart (W6). --control takes no lock.
"""
import os
import time

from client_harness import IS_CONTROL, OPEN_IF, READ, READ_WRITE, check_equal, run_scenario


def run_test(server):
    client, opens = server.connect(0), []
    client.write_file("plan.dwg", b"drawing")
    for path, access in ("plan.dwg", READ), ("plan.dwg:notes", READ_WRITE):
        lease_key = os.urandom(16)
        handle = client.open(path, access, OPEN_IF, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))])
        opens.append((path, access, lease_key, handle))
    if not IS_CONTROL:
        client.lock_range(handle, 0, 4)
    client.write(handle, b"note")
    client.flush(handle)
    client.delete("plan.dwg")
    if not IS_CONTROL:
        client.unlock_range(handle, 0, 4)
    time.sleep(3)
    server.apply_fault("stop", "site01")
    server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    for path, access, lease_key, handle in opens:
        client.open(path, access, lease_key=lease_key, contexts=[(b"DHnC", handle)])
    for *_, handle in reversed(opens):
        client.close(handle)
    check_equal(list(server.wait_for_convergence()), [], "the deleted file leaves no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
