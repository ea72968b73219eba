#!/usr/bin/python3
"""In an outage, a client copies an uncached previous version over its file by server-side copy. The copy fails.

CLOSE must fail too, and the last version must stay (C6, B7). --control leaves the outage out.
"""
import struct
import time

from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check,
    get_label,
    get_status,
    make_content,
    require,
    run_scenario,
    to_filetime,
    wait_until,
)

SIZE = 1 << 20


def run(server):
    client, author = server.connect_all()
    server.apply_fault("stop", "site01")  # It must not cache version 1.
    author.write_file("plan.dwg", make_content("version 1", SIZE))
    server.drain(1)
    time.sleep(2)
    snapshot_time = to_filetime(int(time.time()))
    time.sleep(2)
    author.write_file("plan.dwg", make_content("version 2", SIZE))
    server.drain(1)
    server.apply_fault("start", "site01")
    client.reconnect()
    require(wait_until(lambda: get_label(client.read_file("plan.dwg")) == "version 2"), "version 2 reaches site01")
    source = client.open("plan.dwg", contexts=[(b"TWrp", struct.pack("<Q", snapshot_time))])
    target = client.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    client.set_size(target, SIZE)
    if not IS_CONTROL:
        server.apply_fault("partition", "site01")
    copy_status = get_status(client.copy_ranges, source, target, [(0, 0, SIZE)])
    close_status = get_status(client.close, target)
    client.close(source)
    server.apply_fault("heal", "site01")
    check(copy_status == "STATUS_SUCCESS" or close_status != "STATUS_SUCCESS", "CLOSE fails if the copy failed", (copy_status, close_status))
    content = server.wait_for_convergence()["plan.dwg"]
    expected_label = "version 1" if copy_status == "STATUS_SUCCESS" else "version 2"
    check(content == make_content(expected_label, SIZE), f"both sites have {expected_label}", f"{content.count(0)} zeros in {len(content)} bytes")


run_scenario(run, "--sites", "2")
