#!/usr/bin/python3
"""A client overwrites a file with nothing. A watcher reads the file after each notification, and must end with the empty file (S4, B8).

--control writes one byte.
"""
import struct

from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check_equal,
    run_scenario,
    wait_until,
)

CONTENT = b"x" if IS_CONTROL else b""


def run(server):
    writer, watcher = server.connect(0), server.connect(0)
    writer.write_file("queue.txt", b"old content")
    directory, contents = watcher.open("", options=1), []

    def start_watch():
        return watcher.start_request(15, struct.pack("<HHI", 32, 0, 4096) + directory + struct.pack("<II", 0x1F, 0))

    reply = start_watch()
    contents.append(watcher.read_file("queue.txt"))
    handle = writer.open("queue.txt", READ_WRITE, OVERWRITE_IF)
    for run_step in (lambda: writer.write(handle, CONTENT), lambda: writer.close(handle)):
        run_step()
        if wait_until(lambda reply=reply: not reply.empty(), 5):
            reply = start_watch()
            contents.append(watcher.read_file("queue.txt"))
    check_equal(contents[-1], CONTENT, "the read after the last notification has the saved content")


run_scenario(run, "--sites", "2")
