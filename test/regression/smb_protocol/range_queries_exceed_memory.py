#!/usr/bin/python3
"""Four connections each send 400 FSCTL_QUERY_ALLOCATED_RANGES of 136 bytes for an uncached sparse file, while the store is slow.

Each allocates 4 MiB outside every budget. The gateway must stay under 2 GiB (S21, S26). It needs 7 GiB of memory.
--control leaves the sparse attribute out.
"""
import struct
import threading
import time

import client_harness
from client_harness import IS_CONTROL, READ_WRITE
from storage_harness import (
    PASSWORD,
    check_condition,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

SIZE, CONNECTION_COUNT, REQUEST_COUNT, SET_SPARSE, QUERY_ALLOCATED_RANGES = 4 << 20, 4, 400, 0x900C4, 0x940CF


def run(cluster):
    cluster.start_store()
    other_gateway = cluster.add_gateway("other")
    author = client_harness.Client(other_gateway.port, "ana", PASSWORD, "files")
    author.write_file("disk.vhdx", make_content("disk", SIZE))
    if not IS_CONTROL:
        author.with_handle("disk.vhdx", lambda handle: author.send_control(handle, SET_SPARSE, b"\1"), access=READ_WRITE)
    other_gateway.drain()
    gateway, is_released = cluster.add_gateway("office", has_proxy=True), threading.Event()

    def hold_pack_reads(request):
        if request.method == "GET" and request.key.startswith("packs/"):
            is_released.wait(60)

    gateway.proxy.select_fault = hold_pack_reads
    requests = []
    for _ in range(CONNECTION_COUNT):
        client = client_harness.Client(gateway.port, "ana", PASSWORD, "files")
        require_condition(wait_until(lambda client=client: client.exists("disk.vhdx")), "disk.vhdx reaches the office")
        for _ in range(20):  # Each request earns credits.
            client.exists("disk.vhdx")
        body = struct.pack("<HHI", 57, 0, QUERY_ALLOCATED_RANGES) + client.open("disk.vhdx") + struct.pack("<8IQQ", 120, 16, 0, 0, 0, 4096, 1, 0, 0, SIZE)
        requests += [(client, body)] * REQUEST_COUNT
    replies = [client.start_request(11, body) for client, body in requests]
    time.sleep(2)
    is_released.set()
    statuses = {hex(reply.get(timeout=120)[0]) for reply in replies}
    peak_mebibytes = gateway.get_peak_memory_bytes() >> 20
    check_condition(peak_mebibytes < 2048, "the gateway stays under 2,048 MiB", f"{peak_mebibytes} MiB, statuses {statuses}")


run_scenario(run)
