#!/usr/bin/python3
"""Scattered 4 KiB writes to a database upload many times their size, so a busy database outruns its uplink.

--control writes the same pages next to each other.
"""
from storage_harness import *

PAGE_SIZE, PAGE_COUNT, MAX_AMPLIFICATION = 4 * KIB, 128, 4


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", has_proxy=True)
    client = london.connect()
    client.write_file("accounts.db", make_content("database", 32 * MIB))
    london.drain()
    london.proxy.requests.clear()
    handle = client.open("accounts.db", READ_WRITE)
    for index in range(PAGE_COUNT):
        client.write(handle, make_content(f"page{index}", PAGE_SIZE), index * (PAGE_SIZE if IS_CONTROL else 256 * KIB))
    client.close(handle)
    london.drain()
    object_sizes = {key: size for _, method, key, _, size, _ in london.proxy.requests if method == "PUT"}
    amplification = sum(object_sizes.values()) / (PAGE_COUNT * PAGE_SIZE)
    check_condition(amplification <= MAX_AMPLIFICATION, f"the upload is at most {MAX_AMPLIFICATION} times the written bytes", f"{amplification:.1f}")


run_scenario(run_test)
