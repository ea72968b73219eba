#!/usr/bin/python3
"""handles3-3: a program that overwrites and flushes 20 files, and then closes them, must not wait 1 s for each.

--control closes each file before it opens the next.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, run_scenario

PATHS = [f"sheet{index}.csv" for index in range(20)]


def run_test(server):
    client, handles = server.connect(0), []
    for path in PATHS:
        client.write_file(path, b"old")
    start_time = time.monotonic()
    for path in PATHS:
        handles.append(client.open(path, READ_WRITE, OVERWRITE_IF))
        client.write(handles[-1], b"new")
        client.flush(handles[-1])
        if IS_CONTROL:
            client.close(handles.pop())
    for handle in handles:
        client.close(handle)
    elapsed_seconds = time.monotonic() - start_time
    check(elapsed_seconds < 10, "20 small saves take under 10 s", f"{elapsed_seconds:.1f} s")


run_scenario(run_test, "--sites", "1", "--no-delay")
