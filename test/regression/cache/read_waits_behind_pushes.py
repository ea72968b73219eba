#!/usr/bin/python3
"""history8-4: a small version that a user opens must be readable within 30 s, although other files are being pushed to the office.

paris saves new versions of 1.2 MiB of 100 files that london uses. london may download 12 Mbit/s, so one file needs 0.9 s.
A user in london then opens some of them. There is no fault.
--link limits the link instead of store.download_limit. --control saves 5 files.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_harness import IS_CONTROL, KIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

HAS_SLOW_LINK = "--link" in sys.argv
FILE_COUNT, FILE_SIZE = 100, 1200 * KIB
NAMES = [f"project/sheet{index:03}.pdf" for index in range(FILE_COUNT // 20 if IS_CONTROL else FILE_COUNT)]


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    paris = cluster.add_gateway("paris")
    settings = "" if HAS_SLOW_LINK else 'store.download_limit = "12 Mbit/s"'
    london = cluster.add_gateway("london", settings, link_arguments=["--round-trip", "60ms", "--mbit", "12" if HAS_SLOW_LINK else "500"])
    author, colleague = paris.connect("ana"), london.connect("ben")
    colleague.make_directory("project")
    for name in NAMES:
        colleague.write_file(name, make_content("version 1"))
    london.drain()
    require_condition(wait_until(lambda: all(author.read_file(name) for name in NAMES)), "paris reads version 1")
    time.sleep(2)
    for name in NAMES:
        author.write_file(name, make_content(name, FILE_SIZE))
    paris.drain()
    stored_time = time.monotonic()

    def read_label(name):
        reader = london.connect("ben")
        while (label := get_label(reader.try_read_file(name))) == "version 1":
            time.sleep(1)
        return name, label, time.monotonic() - stored_time
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(read_label, [NAMES[len(NAMES) // 2], NAMES[len(NAMES) * 3 // 4], NAMES[-1]]))
    for name, label, seconds in results:
        check_condition(label == name, f"the read of {name} succeeds", f"{label} after {seconds:.1f} s")
        check_condition(seconds <= 30, "it ends within 30 s of the store's confirmation", f"{seconds:.1f} s")


run_scenario(run_test)
