#!/usr/bin/python3
"""restart2-1: a reader follows a log whose writer appends a row and flushes. The gateway restarts, and both reclaim their handles (W6, B8).

The reader must get the flushed row, as it does without the restart. --control only drops the connections.
"""
import os
import time

from client_harness import IS_CONTROL, READ, READ_WRITE, check_equal, run_scenario

PATH, FIRST_ROW, SECOND_ROW, PUBLICATION_SECONDS = "jobs.log", b"row 1\n", b"row 2\n", 35


class Workstation:
    def __init__(self, server, access):
        self.client, self.access, self.lease_key = server.connect(0), access, os.urandom(16)
        self.handle = self.open_file((b"DHnQ", bytes(16)))

    def open_file(self, context):
        return self.client.open(PATH, self.access, lease_key=self.lease_key, contexts=[context])

    def reclaim_handle(self):
        self.client.disconnect()
        self.client.reconnect()
        self.handle = self.open_file((b"DHnC", self.handle))

    def read_content(self):
        return self.client.read(self.handle)


def run(server):
    server.connect(0).write_file(PATH, FIRST_ROW)
    server.drain(0)
    reader, writer = Workstation(server, READ), Workstation(server, READ_WRITE)
    reader.read_content()
    writer.client.write(writer.handle, SECOND_ROW, len(writer.read_content()))
    writer.client.flush(writer.handle)
    if not IS_CONTROL:
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
    for workstation in reader, writer:
        workstation.reclaim_handle()
    check_equal(reader.read_content(), FIRST_ROW + SECOND_ROW, "the reader gets the flushed row")
    writer.client.close(writer.handle)
    time.sleep(PUBLICATION_SECONDS)
    check_equal(reader.read_content(), FIRST_ROW + SECOND_ROW, f"the reader has the row {PUBLICATION_SECONDS} s after the writer's close")


run_scenario(run, "--sites", "2")
