#!/usr/bin/python3
"""In an outage, a client replaces a cached file by deleting it, creating it and copying an uncached file into it on the server.

The copy fails, and the client removes the incomplete file, as CopyFile does. The deleted version must return (C7), as it does
after a write that a full journal refuses. --control only closes the incomplete file.
"""
from client_harness import (
    CREATE,
    DELETE,
    IS_CONTROL,
    READ_WRITE,
    check_equal,
    get_labels,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)

SIZE, DISPOSITION_CLASS = 1 << 20, 13


def run(server):
    client, author = server.connect_all()
    server.apply_fault("stop", "site01")  # It must not cache the source.
    author.write_file("template.dwg", make_content("template", SIZE))
    server.drain(1)
    server.apply_fault("start", "site01")
    client.reconnect()
    require(wait_until(lambda: client.exists("template.dwg")), "template.dwg reaches site01")
    client.write_file("plan.dwg", make_content("plan", SIZE))
    server.drain(0)
    server.apply_fault("partition", "site01")
    source = client.open("template.dwg")
    require(get_status(client.read, source) != "STATUS_SUCCESS", "template.dwg is not cached")
    client.delete("plan.dwg")
    target = client.open("plan.dwg", READ_WRITE | DELETE, CREATE)
    require(get_status(client.copy_ranges, source, target, [(0, 0, SIZE)]) != "STATUS_SUCCESS", "the copy fails")
    if not IS_CONTROL:
        client.set_info(target, DISPOSITION_CLASS, b"\1")
    get_status(client.close, target)
    client.close(source)
    server.apply_fault("heal", "site01")
    check_equal(get_labels(server.wait_for_convergence()).get("plan.dwg"), "plan", "both sites have the deleted version")


run_scenario(run, "--sites", "2")
