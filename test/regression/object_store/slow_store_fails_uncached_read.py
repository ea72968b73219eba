#!/usr/bin/python3
"""handles4-7 (docs/feed.md: uncached reads fail only once the store has answered nothing for 3 s): the store answers every request after 2.6 s.

Every uncached read must succeed. With --control the delay is 1.2 s.
"""
import time

from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

DELAY_SECONDS, SIZE, FILE_COUNT = 1.2 if IS_CONTROL else 2.6, 3 * MIB, 10


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    author, paths = london.connect("ana"), [f"project{index}/plan.dwg" for index in range(FILE_COUNT)]
    for path in paths:
        author.make_directory(path.split("/")[0])
        author.write_file(path, make_content(path, SIZE))
        london.drain()
    paris = cluster.add_gateway("paris", has_proxy=True)
    reader = paris.connect("ben")
    require_condition(wait_until(lambda: reader.get_size(paths[-1]) == SIZE), "paris lists the files")
    paris.proxy.select_fault = lambda _: ("delay", DELAY_SECONDS)
    for path in paths:
        start_time = time.monotonic()
        content = reader.try_read_file(path, SIZE // 2, 4096)
        result = content if content.startswith(b"STATUS_") else f"{len(content)} bytes"
        check_condition(content == make_content(path, SIZE)[SIZE // 2:][:4096], f"ben reads {path}", f"{result} after {time.monotonic() - start_time:.1f} s")


run_scenario(run_test)
