#!/usr/bin/python3
"""saves5-8: three devices keep a queue file open and take turns under a lock on a separate file. Each reads it. The first
empties it, the second appends to it, and the third empties it.

No CLOSE may fail (S3, C36). --control closes the file after each turn.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, get_status, make_content, run_scenario


def run_test(server):
    clients, open_handles = [server.connect(0) for _ in range(3)], []
    clients[0].write_file("queue.txt", make_content("rows", 2048))
    for client, action in zip(clients, ("empty", "append", "empty")):
        handle, lock_handle = client.open("queue.txt", READ_WRITE), client.open("queue.lock", READ_WRITE, OPEN_IF)
        client.lock_range(lock_handle, 0, 1)
        rows = client.read(handle)
        if action == "append":
            client.write(handle, b"new row\n", len(rows))
        else:
            client.set_size(handle, 0)
        if IS_CONTROL:
            check_equal(get_status(client.close, handle), "STATUS_SUCCESS", f"the CLOSE after {action}")
        else:
            open_handles.append((client, handle))
        client.unlock_range(lock_handle, 0, 1)
    for index, (client, handle) in enumerate(open_handles):
        check_equal(get_status(client.close, handle), "STATUS_SUCCESS", f"the CLOSE of device {index}")


run_scenario(run_test, "--sites", "1", "--no-delay")
