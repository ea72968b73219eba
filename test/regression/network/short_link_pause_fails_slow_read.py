#!/usr/bin/python3
"""handles6-2 (docs/feed.md): an uncached READ of 1 MiB needs 5 s of a 2 Mbit/s link, which pauses once for 1.5 s after 3.2 s.

A pause of less than 3 s is no outage, so the READ must succeed. It may fail in one of the three rounds. --control leaves the pause out.
"""
import threading
import time

from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

ROUND_COUNT, PAUSE_START_SECONDS, PAUSE_SECONDS, SIZE = 3, 3.2, 1.5, 3 * MIB


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, content = cluster.add_gateway("london"), make_content("model", SIZE)
    london.connect("ben").write_file("model.rvt", content)
    london.drain()
    branches = [cluster.add_gateway(f"branch{index}", link_arguments=["--mbit", "2", "--round-trip", "50ms"]) for index in range(ROUND_COUNT)]
    errors = []

    def pause_link(branch):
        cluster.set_partition(branch, True)
        time.sleep(PAUSE_SECONDS)
        cluster.set_partition(branch, False)

    for branch in branches:
        reader = branch.connect("ana", timeout=60)
        require_condition(wait_until(lambda reader=reader: reader.get_size("model.rvt") == SIZE), "the branch lists model.rvt")
        time.sleep(2)
        timer = threading.Timer(PAUSE_START_SECONDS, (lambda _: None) if IS_CONTROL else pause_link, [branch])
        timer.start()
        if (result := reader.try_read_file("model.rvt", SIZE // 2, MIB)) != content[SIZE // 2:][:MIB]:
            errors.append(result[:40])
        timer.join()
    check_condition(len(errors) <= 1, f"at most 1 of {ROUND_COUNT} READs fails", errors)


run_scenario(run_test)
