#!/usr/bin/python3
"""Without a sequencer, another user's save of 4 KiB waits until a backlog's large put has ended (C44, T1).

After an outage, the first put of a group has 15 MB and fills the put window. --control: there is no backlog.
"""
import time

from storage_harness import IS_CONTROL, check_condition, make_content, require_condition, run_scenario, wait_until

FILE_BYTES, TIMEOUT = 1_000_000, 15
NAMES = [f"sheet{index}.dwg" for index in range(7)]


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    branch = cluster.add_gateway("branch", 'store.upload_limit = "3 Mbit/s"', has_proxy=True)
    author, other_author, colleague = branch.connect("ana"), branch.connect("cara"), london.connect("ben")
    other_author.make_directory("letters")
    for name in NAMES:
        author.write_file(name, make_content(f"{name} 0"))
    branch.drain()
    branch.proxy.select_fault = lambda request: ("reset",)
    author.write_file("notes.txt", make_content("notes"))
    for version in () if IS_CONTROL else (1, 2, 3):
        for name in NAMES:
            author.write_file(name, make_content(f"{name} {version}", FILE_BYTES + version))
    branch.proxy.select_fault = lambda request: None
    require_condition(wait_until(lambda: "notes.txt" in colleague.list_directory()), "the outage has ended")
    delays = []
    while len(delays) < 15 and max(delays, default=0) < TIMEOUT:
        time.sleep(2)
        other_author.write_file(f"letters/offer{len(delays)}.txt", make_content("offer"))
        start_time = time.monotonic()
        wait_until(lambda: len(colleague.list_directory("letters")) > len(delays), 45)
        delays.append(round(time.monotonic() - start_time, 1))
    check_condition(max(delays) < TIMEOUT, f"london shows each small save within {TIMEOUT} s", delays)


run_scenario(run_test)
