#!/usr/bin/python3
"""A file is renamed while its writer has it open. The writer then loses its connection with unflushed writes, and reopens the file
with FILE_OPEN and no lease, as macOS and a Linux nolease mount do. Some request must fail, so that no mix is saved.

--control creates the file under its final name.
"""
from client_harness import *


def run(server):
    client = server.connect(0)
    handle = client.open("render.mov" if IS_CONTROL else "untitled.mov", READ_WRITE, CREATE)
    client.write(handle, b"AAAA")
    client.flush(handle)
    if not IS_CONTROL:
        client.rename("untitled.mov", "render.mov")
    client.write(handle, b"BBBB", 4)
    client.disconnect()
    time.sleep(3)
    client.reconnect()
    status = get_status(client.with_handle, "render.mov", lambda reopened: client.write(reopened, b"CCCC", 8), access=READ_WRITE)
    content = server.wait_for_convergence()["render.mov"]
    check(content in (b"AAAA", b"AAAABBBBCCCC"), "the file has its last version, or every write", f"{content} after {status}")


run_scenario(run, "--sites", "2")
