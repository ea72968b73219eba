#!/usr/bin/python3
"""saves10-1: a device reads all of the current version, 60% through one handle and 40% through the next. It then patches a record in the 40%.

A device that has read the change gets no conflict copy. --control reads the file through one handle.
"""
import time

from testlib import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

PATH, FILE_SIZE, RECORD_OFFSET = "schedule.dat", 400_000, 395_000
ARRIVAL_WINDOW_SECONDS = 33


def write_record(client, content):
    client.with_handle(PATH, lambda handle: client.write(handle, content, RECORD_OFFSET), access=READ_WRITE)


def run_test(cluster):
    ana, ben = cluster.connect("site01", "ana"), cluster.connect("site02", "ben")
    ben.write_file(PATH, make_content("original", FILE_SIZE))
    cluster.wait_for_convergence()
    ana.read_file(PATH)
    write_record(ben, b"B" * 1000)
    cluster.wait_for_convergence()
    time.sleep(ARRIVAL_WINDOW_SECONDS)
    for offset, length in [(0, FILE_SIZE)] if IS_CONTROL else [(0, 240_000), (240_000, 160_000)]:
        ana.with_handle(PATH, lambda handle: ana.read(handle, offset, length))
    write_record(ana, b"A" * 1000)
    cluster.wait_for_convergence()
    check_equal(sorted(ben.list_directory()), [PATH], "the save makes no conflict copy")


run_scenario(run_test, "--sites", "2", "--no-delay")
