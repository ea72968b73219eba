#!/usr/bin/python3
"""A client copies an uncached file over a cached one by server-side copy, and an outage begins before its CLOSE.

Either the save fails and the last version stays readable, or its author can read it (B8, B9). --control copies once the outage is detected.
"""
from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check_equal,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)

SIZE = 1 << 20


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
    source, target = client.open("template.dwg"), client.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    statuses = [] if IS_CONTROL else [get_status(client.copy_ranges, source, target, [(0, 0, SIZE)])]
    server.apply_fault("partition", "site01")
    get_status(client.read, source)  # Detects the outage.
    if IS_CONTROL:
        statuses.append(get_status(client.copy_ranges, source, target, [(0, 0, SIZE)]))
    statuses.append(get_status(client.close, target))
    check_equal(get_status(client.read_file, "plan.dwg"), "STATUS_SUCCESS", f"plan.dwg is readable after the copy and CLOSE gave {statuses}")


run_scenario(run, "--sites", "2")
