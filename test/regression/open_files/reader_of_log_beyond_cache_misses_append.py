#!/usr/bin/python3
"""sessions-3 (B5): a reader follows the end of a log that is larger than its office's cache. Another office appends a row.

The reader must get that row. With --control the log is small.
"""
from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

SIZE, ROW = (1 if IS_CONTROL else 96) * MIB, b"next row\n"


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", 'cache.max_size = "64 MiB"'), cluster.add_gateway("paris")
    reader, writer = london.connect("ana"), paris.connect("ben")
    writer.write_file("build.log", make_content("log", SIZE))
    require_condition(wait_until(lambda: reader.get_size("build.log") == SIZE, 120), "london lists the log")
    handle = reader.open("build.log")
    reader.read(handle, SIZE - 100, 100)
    for end in SIZE, SIZE + len(ROW):
        writer.write_range("build.log", ROW, end)
        paris.drain()
        check_condition(wait_until(lambda end=end: reader.read(handle, end, 100) == ROW, 30), "the reader gets the row within 30 s")
    end = SIZE + 2 * len(ROW)
    writer.write_range("build.log", b"X" * 2 * len(ROW), end - len(ROW))
    require_condition(wait_until(lambda: reader.get_size("build.log") > end, 60), "london lists a save that is no append")
    check_condition(reader.read(handle, end, 100) == b"", "the reader keeps its version")


run_scenario(run_test)
