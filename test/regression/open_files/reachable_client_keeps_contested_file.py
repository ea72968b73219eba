#!/usr/bin/python3
"""clients4-7: three computers each have a file open with a deny-write share mode and an unflushed write. None may lose its handle.

The first is only idle, and a colleague tries to open its file throughout. The second loses its network for 55 s, and the colleague begins
just before that ends. The third loses it for the whole 100 s, and nobody needs its file. With --control none loses its network.
"""
import socket
import time

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, run_scenario
from smb3_channel import Channel

DETACH_FILTER_OPTION = 27
PATHS = "idle.dwg", "recovered.dwg", "uncontested.dwg"


def contest_files(colleague, paths, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for path in paths:
            if (status := get_status(colleague.open, path, READ_WRITE)) != "STATUS_SHARING_VIOLATION":
                check_equal(status, "STATUS_SHARING_VIOLATION", f"the colleague's open of {path}")
        time.sleep(1)


def run_test(server):
    colleague, holders, handles = server.connect(0), {path: Channel(server) for path in PATHS}, {}
    for path, holder in holders.items():
        colleague.write_file(path, b"old")
        handles[path] = holder.open(path, READ_WRITE, sharing=1)
        holder.write(handles[path], b"new")
    time.sleep(2)  # TCP acknowledges the replies.
    if not IS_CONTROL:
        for path in PATHS[1:]:
            holders[path].drop_incoming_packets()
    for contested_paths, duration_seconds, restored_path in (PATHS[:1], 52, None), (PATHS[:2], 3, PATHS[1]), (PATHS[:2], 45, PATHS[2]):
        contest_files(colleague, contested_paths, duration_seconds)
        if restored_path and not IS_CONTROL:
            holders[restored_path].socket.setsockopt(socket.SOL_SOCKET, DETACH_FILTER_OPTION, 0)
    for path, holder in holders.items():
        holder.close(handles[path])
        check_equal(colleague.read_file(path), b"new", f"the save of {path}")


run_scenario(run_test, "--sites", "1", "--no-delay")
