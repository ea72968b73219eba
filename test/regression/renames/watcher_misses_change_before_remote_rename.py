#!/usr/bin/python3
"""In an outage, an office makes a subdirectory in each of 30 directories, and renames those. Another office watches them.

Every watcher must be notified of its new subdirectory (S4, S5). --control leaves the renames out.
"""
import struct

from client_harness import IS_CONTROL, check_equal, require, run_scenario, wait_until

NAMES = [f"project{index}" for index in range(30)]
SUFFIX = "" if IS_CONTROL else " issued"


def run(server):
    watcher, author = server.connect_all()
    for name in NAMES:
        author.make_directory(name)
    require(wait_until(lambda: len(watcher.list_directory()) == len(NAMES)), "the directories reach site01")
    replies = {}
    for name in NAMES:
        replies[name] = watcher.start_request(15, struct.pack("<HHI", 32, 0, 4096) + watcher.open(name, options=1) + struct.pack("<II", 0x1F, 0))
    server.apply_fault("partition", "site02")
    for name in NAMES:
        author.make_directory(f"{name}/drawings")
        author.rename(name, name + SUFFIX)
    server.apply_fault("heal", "site02")
    require(wait_until(lambda: all(watcher.exists(f"{name}{SUFFIX}/drawings") for name in NAMES), 60), "the changes reach site01")
    wait_until(lambda: not any(reply.empty() for reply in replies.values()), 10)
    check_equal([name for name, reply in replies.items() if reply.empty()], [], "directories whose watcher was not notified")


run_scenario(run, "--sites", "2")
