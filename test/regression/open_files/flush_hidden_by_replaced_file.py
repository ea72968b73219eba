#!/usr/bin/python3
"""Another office deletes and recreates an open file. The outdated handle flushes, and then a colleague flushes an edit of the new file.

The colleague must read its own, later flush. --control has the other office overwrite the file in place.
"""
from client_harness import *


def run(server):
    outdated, colleague, remote = server.connect(0), server.connect(0), server.connect(1)
    outdated.write_file("plan.dwg", b"A" * 12)
    require(wait_until(lambda: remote.read_file("plan.dwg")), "version 1 reaches site02")
    outdated_handle = outdated.open("plan.dwg", READ_WRITE)
    if not IS_CONTROL:
        remote.delete("plan.dwg")
    remote.write_file("plan.dwg", b"B" * 12)
    require(wait_until(lambda: colleague.read_file("plan.dwg") == b"B" * 12), "version 2 reaches site01")
    handle = colleague.open("plan.dwg", READ_WRITE)
    outdated.write(outdated_handle, b"earlier")
    outdated.flush(outdated_handle)
    colleague.read_file("plan.dwg")
    colleague.write(handle, b"later")
    colleague.flush(handle)
    check_equal(colleague.read_file("plan.dwg"), b"laterBBBBBBB", "the colleague reads its own flush")


run_scenario(run, "--sites", "2")
