#!/usr/bin/python3
"""handles3-3: a program overwrites and flushes a file, keeps it open, and renames another file in that directory. The rename must not wait
for the overwrite to go on. --control closes the overwrite first.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, run_scenario

TRIAL_COUNT = 5


def measure_rename(client, index):
    for name in f"plan{index}.dwg", f"notes{index}.txt":
        client.write_file(name, b"old")
    handle = client.open(f"plan{index}.dwg", READ_WRITE, OVERWRITE_IF, 0x40)
    client.write(handle, b"new")
    start_time = time.monotonic()
    client.flush(handle)
    if IS_CONTROL:
        client.close(handle)
    client.rename(f"notes{index}.txt", f"final{index}.txt")
    return time.monotonic() - start_time


def run_test(server):
    durations = [measure_rename(server.connect(0), index) for index in range(TRIAL_COUNT)]
    check(min(durations) < 0.9, "a flush and a rename can take less than 0.9 s", durations)


run_scenario(run_test, "--sites", "1", "--no-delay")
