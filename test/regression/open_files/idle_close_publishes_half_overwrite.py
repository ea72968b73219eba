#!/usr/bin/python3
"""During an overwrite, another program of that machine opens the file for writing and closes it without a write, as `touch` does.

The connection is then lost. Nothing was flushed and no handle that wrote was closed, so the last version must stay (B7, C2, C5).
--control opens the second handle for reading.
"""
import os

from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ,
    READ_WRITE,
    check,
    get_label,
    make_content,
    run_scenario,
)

OLD, NEW = make_content("version 1", 8192), make_content("version 2", 8192)


def run(server):
    client, lease_key = server.connect(0), os.urandom(16)
    client.write_file("plan.dwg", OLD)
    overwritten = client.open("plan.dwg", READ_WRITE, OVERWRITE_IF, lease_key=lease_key)
    client.write(overwritten, NEW[:2048])
    idle = client.open("plan.dwg", READ if IS_CONTROL else READ_WRITE, lease_key=lease_key)
    client.write(overwritten, NEW[2048:4096], 2048)
    client.close(idle)
    client.disconnect()
    content = server.wait_for_convergence()["plan.dwg"]
    check(content == OLD, "both sites keep the last version", f"{len(content)} bytes of {get_label(content)}")


run_scenario(run, "--sites", "2")
