#!/usr/bin/python3
"""links2-3: without a sequencer, on a link of 1 Mbit/s behind a buffering proxy, concurrent uploads are sent several times.

--control: a link of 20 Mbit/s.
"""
import time

from storage_harness import IS_CONTROL, KIB, check_condition, make_content, run_scenario

FILE_COUNT, FILE_BYTES, TIMEOUT = 12, 500 * KIB, 100  # The files need 50 s of the link.


def run_test(cluster):
    cluster.start_store()
    branch = cluster.add_gateway("branch", link_arguments=["--mbit", "20" if IS_CONTROL else "1", "--round-trip", "50ms"])
    client, start_time = branch.connect("ana"), time.monotonic()
    for index in range(FILE_COUNT):
        client.write_file(f"{index}.dwg", make_content(str(index), FILE_BYTES))
    result = branch.run_command("drain", "--timeout", f"{TIMEOUT}s")
    check_condition(result.returncode == 0, f"the files are stored within {TIMEOUT} s", f"{time.monotonic() - start_time:.0f} s {result.stdout[-200:]}")


run_scenario(run_test)
