#!/usr/bin/python3
"""Without a sequencer, a store that answers each PUT after 2.2 s gets one small file at a time over a fast link (T1, B2, C44).

The put window takes the latency for congestion, and shrinks to 128 KiB. --control: the store answers after 1.5 s.
"""
import time

from storage_harness import IS_CONTROL, KIB, check_condition, make_content, run_scenario, wait_until

PUT_LATENCY = 1.5 if IS_CONTROL else 2.2
FILE_COUNT, FILE_BYTES, TIMEOUT = 60, 400 * KIB, 45


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, colleague = paris.connect("ana"), london.connect("ben")
    directories = [f"project{index}" for index in range(FILE_COUNT)]
    for directory in directories:
        author.make_directory(directory)
    paris.drain()
    paris.proxy.select_fault = lambda request: ("delay", PUT_LATENCY) if request.method == "PUT" else None
    for directory in directories:
        author.write_file(f"{directory}/plan.dwg", make_content(directory, FILE_BYTES))

    def count_files():
        return sum(len(colleague.list_directory(directory)) for directory in directories)

    start_time = time.monotonic()
    is_stored = wait_until(lambda: count_files() == FILE_COUNT, TIMEOUT, 1)
    check_condition(is_stored, f"london shows {FILE_COUNT} saves within {TIMEOUT} s", f"{count_files()} after {time.monotonic() - start_time:.0f} s")


run_scenario(run_test)
