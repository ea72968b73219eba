#!/usr/bin/python3
"""handles4-11 (B8): a reader follows the end of a log that is larger than its office's cache. A colleague of the same office appends a row.

The reader must get that row within 30 s. With --control its next read comes only after the row is stored.
"""
import time

from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

PATH, SIZE, ROW = "build.log", 96 * MIB, b"next row\n"


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", 'cache.max_size = "64 MiB"', has_proxy=True), cluster.add_gateway("paris")
    reader, colleague = london.connect("ana"), london.connect("ben")
    paris.connect("ben").write_file(PATH, make_content("log", SIZE))
    require_condition(wait_until(lambda: reader.get_size(PATH) == SIZE, 120), "london lists the log")
    handle = reader.open(PATH)
    reader.read(handle, SIZE - 100, 100)
    london.proxy.select_fault = lambda request: ("delay", 0.5) if request.method == "PUT" else None
    colleague.write_range(PATH, ROW, SIZE)
    if IS_CONTROL:
        london.drain()
        time.sleep(2)
    check_condition(wait_until(lambda: reader.read(handle, SIZE, 100) == ROW, 30), "the reader gets the row within 30 s")


run_scenario(run_test)
