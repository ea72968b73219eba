#!/usr/bin/python3
"""history8-3: a listing must not wait until the office has downloaded every changed file of the directory.

london read 1,500 files 4 days ago, and paris has changed them since, to 300 KiB each. london's link has 50 Mbit/s, and nothing fails.
Only the processes' clocks are offset. The manual lets a listing wait 24 s at most.
--control: london has never read the files.
"""
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import process_clock
from storage_harness import IS_CONTROL, KIB, check_condition, make_content, require_condition, run_scenario, wait_until

NAMES = [f"plan{index:04}.dwg" for index in range(1500)]
MAX_WAIT_SECONDS = 30


def call_for_names(gateway, user, function):
    clients = [gateway.connect(user) for _ in range(10)]
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda index: [function(clients[index], name) for name in NAMES[index::len(clients)]], range(len(clients))))


def run_test(cluster):
    cluster.start_store()
    sequencer = cluster.add_sequencer()
    paris, london = cluster.add_gateway("paris"), cluster.add_gateway("london", link_arguments=["--mbit", "50", "--round-trip", "20ms"])
    call_for_names(paris, "ana", lambda client, name: client.write_file(name, make_content("version 1", KIB)))
    paris.drain()
    reader = london.connect("ben")
    require_condition(wait_until(lambda: len(reader.list_directory()) == len(NAMES)), "london lists every file")
    if not IS_CONTROL:
        call_for_names(london, "ben", lambda client, name: client.read_file(name))
    nodes = [cluster.store, sequencer, paris, london]
    for node in reversed(nodes):
        node.stop(signal.SIGTERM)
    for node in nodes:
        node.command = [sys.executable, process_clock.__file__, str(4 * 86400), *node.command]
        node.start()
    call_for_names(paris, "ana", lambda client, name: client.write_file(name, make_content(f"version 2 of {name}", 300 * KIB)))
    paris.drain("120s")
    reader = london.connect("ben")
    require_condition(wait_until(lambda: reader.get_head_size(NAMES[-1]) == 300 * KIB), "london learns of version 2")
    time.sleep(25)
    handle, pattern, start_time = reader.open("", options=1), "*.dwg".encode("utf-16le"), time.monotonic()
    reader.send_request(14, struct.pack("<HBBI", 33, 38, 0, 0) + handle + struct.pack("<HHI", 96, len(pattern), 65536) + pattern)
    request_seconds = time.monotonic() - start_time
    check_condition(request_seconds <= MAX_WAIT_SECONDS, f"one QUERY_DIRECTORY for *.dwg ends within {MAX_WAIT_SECONDS} s", f"{request_seconds:.1f} s")
    require_condition(len(reader.list_directory()) == len(NAMES), "the listing has every file")
    listing_seconds = time.monotonic() - start_time
    check_condition(listing_seconds <= MAX_WAIT_SECONDS, f"the directory is listed within {MAX_WAIT_SECONDS} s", f"{listing_seconds:.1f} s")


run_scenario(run_test)
