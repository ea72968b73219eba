#!/usr/bin/python3
"""A client deletes a directory, a named stream, and a file through the handle that has just written it. A colleague has each open.

The gateway is killed. All three deletes were acknowledged, and must survive (B1, C1, C35). --control closes the colleague's handles first.
"""
from client_harness import (
    DELETE,
    IS_CONTROL,
    READ_WRITE,
    check,
    make_content,
    run_scenario,
)

PATHS, DISPOSITION_CLASS = ("drafts", "plan.dwg:tag", "export.pdf"), 13


def run(server):
    client, colleague = server.connect(0), server.connect(0)
    client.make_directory("drafts")
    for path in ("plan.dwg", *PATHS[1:]):
        client.write_file(path, make_content("version 1"))
    handles = [colleague.open(path) for path in PATHS]
    client.delete("drafts")
    client.delete("plan.dwg:tag")
    written = client.open("export.pdf", READ_WRITE | DELETE)
    client.write(written, b"half of version 2")
    client.set_info(written, DISPOSITION_CLASS, b"\1")
    client.close(written)
    if IS_CONTROL:
        for handle in handles:
            colleague.close(handle)
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    client.reconnect()
    for path in PATHS:
        check(not client.exists(path), f"{path} stays deleted")


run_scenario(run, "--sites", "2")
