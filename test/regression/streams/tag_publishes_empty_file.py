#!/usr/bin/python3
"""A client replaces a file: delete, create, write and close a named stream, write the data. It disconnects before it closes the data.

Meanwhile (1) it saves another file of the directory, or (2) 25 s pass. No office may get an empty version, and the deleted version must return.
--control leaves the stream out.
"""
from client_harness import *

PREVIOUS = make_content("previous", 100000)


def run(server):
    remote = server.connect(1)
    for name in ("beside-another-save.psd", "slow.psd"):
        client = server.connect(0)
        client.write_file(name, PREVIOUS)
        server.wait_for_convergence()
        client.delete(name)
        handle = client.open(name, READ_WRITE, CREATE)
        if not IS_CONTROL:
            client.write_file(name + ":AFP_AfpInfo", bytes(60))
        for index in range(25 if name == "slow.psd" else 5):
            client.write(handle, b"N" * 4096, 4096 * index)
            if name != "slow.psd" and index == 0:
                client.write_file(".DS_Store", b"view")
            time.sleep(1)
        size = getattr(remote.list_directory().get(name), "size", None)
        check(size != 0, f"{name}: site02 has no empty version during the save", f"size {size}")
        client.disconnect()
        time.sleep(3)
        content = server.wait_for_convergence().get(name)
        check(content == PREVIOUS, f"{name}: the deleted version returns", "no file" if content is None else f"{len(content)} bytes")


run_scenario(run, "--sites", "2")
