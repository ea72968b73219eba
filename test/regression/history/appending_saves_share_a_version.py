#!/usr/bin/python3
"""manual-2: of 20 closed saves that each append a row to a log, only some can be opened again from its history.

--control: each save overwrites the log, and is stored before the next.
"""
from operator_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

SAVE_COUNT, ROW_SIZE = 20, 16


def run_test(cluster):
    alice, content = cluster.connect(0, "alice"), b""
    for index in range(SAVE_COUNT):
        row = b"%015d\n" % index
        if IS_CONTROL or index == 0:
            alice.write_file("plot.log", row + content)
            cluster.drain(delay=0)
        else:
            handle = alice.open("plot.log", access=READ_WRITE)
            alice.write(handle, row, len(content))
            alice.close(handle)
        content += row
    cluster.drain()
    versions = cluster.query_json(0, "versions", "plot.log")
    row_counts = sorted({version["size"] // ROW_SIZE for version in versions})
    check_equal(row_counts, list(range(1, SAVE_COUNT + 1)), "the row counts of the listed versions")


run_scenario(run_test, "--no-delay", "--sites", "1")
