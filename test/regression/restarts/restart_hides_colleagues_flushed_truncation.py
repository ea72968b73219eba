#!/usr/bin/python3
"""Two computers keep a file open. Each reads it before it writes, and flushes. The second shortens or rewrites it. The gateway restarts.

Through its reclaimed handle the first must read the second's flushed save, and its append must follow that (B8, W6, W15).
--control only drops the connections. --kill uses SIGKILL instead of SIGTERM.
"""
import os
import sys

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario


class Workstation:
    def __init__(self, server, path):
        self.client, self.path, self.lease_key = server.connect(0), path, os.urandom(16)
        self.handle = self.open_file((b"DHnQ", bytes(16)))

    def open_file(self, context):
        return self.client.open(self.path, READ_WRITE, sharing=3, lease_key=self.lease_key, contexts=[context])

    def reclaim_handle(self):
        self.client.disconnect()
        self.client.reconnect()
        self.handle = self.open_file((b"DHnC", self.handle))

    def append_row(self, row):
        """Returns the content that precedes row."""
        content = self.client.read(self.handle)
        self.client.write(self.handle, row, len(content))
        self.client.flush(self.handle)
        return content


def run(server):
    expected, workstations = {"shortened.csv": b"job 1\n", "rewritten.csv": b"job 9\n"}, {}
    for path, content in expected.items():
        server.connect(0).write_file(path, b"job 1\njob 2\n")
        server.drain(0)
        first, second = workstations[path] = Workstation(server, path), Workstation(server, path)
        first.append_row(b"job 3\n")
        second.client.read(second.handle)
        if path == "shortened.csv":
            second.client.set_size(second.handle, len(content))
        else:
            second.client.set_size(second.handle, 0)
            second.client.write(second.handle, content)
        second.client.flush(second.handle)
    if not IS_CONTROL:
        server.apply_fault("kill" if "--kill" in sys.argv else "stop", "site01")
        server.apply_fault("start", "site01")
    for path, (first, second) in workstations.items():
        first.reclaim_handle()
        second.reclaim_handle()
    for path, (first, second) in workstations.items():
        check_equal(first.append_row(b"job 4\n"), expected[path], f"a read of {path} returns the colleague's flushed save")
        first.client.close(first.handle)
        second.client.close(second.handle)
    check_equal(server.wait_for_convergence(), {path: content + b"job 4\n" for path, content in expected.items()}, "each file has both changes, and no conflict copy")


run_scenario(run, "--sites", "2")
