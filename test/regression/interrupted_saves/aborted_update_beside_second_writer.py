#!/usr/bin/python3
"""A disconnect in the middle of a save in place must not publish its first half, even beside another writer (C5).

--control leaves out the colleague's write.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, get_status, run_scenario


def run(server):
    writer, colleague = server.connect(0), server.connect(0)
    writer.write_file("model.rvt", b"A" * 8192)
    handle = colleague.open("model.rvt", READ_WRITE)
    if not IS_CONTROL:
        colleague.write(handle, b"A")
    writer.write(writer.open("model.rvt", READ_WRITE), b"B" * 4096)
    writer.disconnect()
    time.sleep(3)
    get_status(colleague.close, handle)
    check(b"B" not in server.wait_for_convergence()["model.rvt"], "the file has no byte of the cut-off save")


run_scenario(run, "--sites", "2")
