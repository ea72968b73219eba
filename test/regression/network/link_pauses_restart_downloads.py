#!/usr/bin/python3
"""operator2-4: on a link that pauses for 1.5 s every 7 s, a read of 9 MiB through a sequencer hangs for a minute and fails (T1, T21).

Each pause moves the pack's request to the store and back, from byte 0. core1-6 was fixed for uploads.
--control: the same link, without a sequencer.
"""
import contextlib
import threading
import time

from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

TIMEOUT = 70  # The file needs 25 s of this link, pauses included.


def run_test(cluster):
    cluster.start_store()
    if not IS_CONTROL:
        cluster.add_sequencer()
    london = cluster.add_gateway("london")
    branch = cluster.add_gateway("branch", link_arguments=["--mbit", "4", "--round-trip", "50ms"])
    reader, content = branch.connect("ana", timeout=2 * TIMEOUT), make_content("model", 9 * MIB)
    london.connect("ben").write_file("model.rvt", content)
    require_condition(wait_until(lambda: "model.rvt" in reader.list_directory()), "branch lists model.rvt")
    is_read, errors = threading.Event(), []

    def read_until_complete():
        with contextlib.suppress(OSError):  # The gateway stops at the end of the test.
            while (result := reader.try_read_file("model.rvt")) != content:
                errors.append(result[:40])
                time.sleep(1)
            is_read.set()

    threading.Thread(target=read_until_complete, daemon=True).start()
    deadline = time.monotonic() + TIMEOUT
    while not is_read.wait(5.5) and time.monotonic() < deadline:
        cluster.set_partition(branch, True)
        time.sleep(1.5)
        cluster.set_partition(branch, False)
    check_condition(is_read.is_set(), f"branch reads model.rvt within {TIMEOUT} s", errors)


run_scenario(run_test)
