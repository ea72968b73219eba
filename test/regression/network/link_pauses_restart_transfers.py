#!/usr/bin/python3
"""core1-6: on a link that pauses for 1.5 s every 7 s, a file of 9 MiB is never stored through a sequencer (B2, T1, T21).

Each pause cancels the relayed request, and the relay's return cancels the direct one. Both start again at byte 0.
--control: the same link, without a sequencer.
"""
import json
import time
import urllib.request

from storage_harness import (
    IS_CONTROL,
    MIB,
    check_condition,
    make_content,
    run_scenario,
    wait_until,
)

TIMEOUT = 75  # The file needs 25 s of this link, pauses included.


def run_test(cluster):
    cluster.start_store()
    if not IS_CONTROL:
        cluster.add_sequencer()
    london = cluster.add_gateway("london")
    branch = cluster.add_gateway("branch", link_arguments=["--mbit", "4", "--round-trip", "50ms"])
    author, colleague = branch.connect("ana"), london.connect("ben")
    author.write_file("model.rvt", make_content("model", 9 * MIB))
    deadline = time.monotonic() + TIMEOUT
    while not (is_stored := wait_until(lambda: "model.rvt" in colleague.list_directory(), 5.5)) and time.monotonic() < deadline:
        cluster.set_partition(branch, True)
        time.sleep(1.5)
        cluster.set_partition(branch, False)
    with urllib.request.urlopen(f"http://127.0.0.1:{branch.link_control_port}/counters") as response:
        check_condition(is_stored, f"london shows model.rvt within {TIMEOUT} s", json.load(response))


run_scenario(run_test)
