#!/usr/bin/python3
"""C34. With a nearly full journal and slow uploads, a save is neither acknowledged nor refused within 10 s.

--control gives the journal enough space.
"""
from storage_harness import *


def measure_save_seconds(client, path):
    time.sleep(2)
    content, save_time = make_content(path, 10 * MIB), time.monotonic()
    try:
        client.write_file(path, content)
    except SMBError as error:
        require_condition(error.name == "STATUS_DISK_FULL", f"a refusal is STATUS_DISK_FULL, not {error.name}")
    return time.monotonic() - save_time


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", f'journal.max_size = "{256 if IS_CONTROL else 16} MiB"', has_proxy=True)
    client = london.connect()
    london.proxy.select_fault = lambda request: ("silence",) if request.method == "PUT" and request.key.startswith("packs/") else None
    client.write_file("first.rvt", make_content("first", 10 * MIB))
    # A stall of the script can pass for an outage, in which a save is refused at once, so it saves several times.
    check_condition(all(measure_save_seconds(client, f"model {index}.rvt") < 10 for index in range(6)), "each save is answered within 10 s")


run_scenario(run_test)
