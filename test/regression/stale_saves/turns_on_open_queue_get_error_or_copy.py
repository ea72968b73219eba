#!/usr/bin/python3
"""Three devices of one office keep a queue file open and take turns under a byte-range lock. Each turn reads the whole
file, and then appends to it, empties it or rewrites it.

No request may fail, and no conflict copy may appear (S3, C36). --control closes the file after each turn.
"""
import os

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, run_scenario

OPEN_IF, LOCK_OFFSET = 3, 1 << 30
# Each case has the initial size, whether the lock is on a separate file, and its steps.
CASES = {
    "error": (0, True, "A.rewrite C.empty B.empty+flush B.empty A.close B.close C.close"),
    "copy": (2048, False, "B.empty A.append B.close C.empty A.append A.close C.close"),
}


def take_turn(client, data_handle, lock_handle, action):
    client.lock_range(lock_handle, LOCK_OFFSET, 1)
    rows = client.read(data_handle)
    if action == "append":
        client.write(data_handle, os.urandom(50), len(rows))
    else:
        client.set_size(data_handle, 0)
    if action == "rewrite":
        client.write(data_handle, rows + os.urandom(50))
    if action.endswith("+flush"):
        client.flush(data_handle)
    client.unlock_range(lock_handle, LOCK_OFFSET, 1)


def run_case(server, directory, initial_size, has_lock_file, steps):
    clients, handles, path = {name: server.connect(0) for name in "ABC"}, {}, f"{directory}/queue.txt"
    clients["A"].make_directory(directory)
    clients["A"].write_file(path, os.urandom(initial_size))
    for step in steps.split():
        name, action = step.split(".")
        client = clients[name]
        if action != "close":
            handles[name] = handles.get(name) or client.open(path, READ_WRITE)
            lock_handle = client.open(f"{directory}/queue.lock", READ_WRITE, OPEN_IF) if has_lock_file else handles[name]
            take_turn(client, handles[name], lock_handle, action)
        if name in handles and (action == "close" or IS_CONTROL):
            check_equal(get_status(client.close, handles.pop(name)), "STATUS_SUCCESS", f"{directory}: the CLOSE at step {step}")
    server.drain(0)
    check_equal([name for name in clients["A"].list_directory(directory) if "conflict" in name], [], f"{directory}: conflict copies")


def run(server):
    for directory, case in CASES.items():
        run_case(server, directory, *case)


run_scenario(run, "--sites", "1", "--no-delay")
