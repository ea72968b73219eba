#!/usr/bin/python3
"""storage-4: the store answers everything except the reads of packs. A read of an uncached version hangs for minutes.

--control: those reads are refused instead.
"""
import time

from storage_harness import IS_CONTROL, MIB, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

TIMEOUT = 60  # Of a request of the Windows client.


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")  # It has no sequencer, so nothing is pushed.
    sequencer, paris = cluster.add_sequencer(has_proxy=True), cluster.add_gateway("paris", has_proxy=True)
    writer, reader = london.connect("ana"), paris.connect("ben", timeout=5 * TIMEOUT)
    writer.write_file("plan.dwg", make_content("version 1", 2 * MIB))
    require_condition(wait_until(lambda: get_label(reader.try_read_file("plan.dwg")) == "version 1"), "paris reads version 1")
    fault = ("error", 503, "SlowDown") if IS_CONTROL else ("silence",)
    sequencer.proxy.select_fault = paris.proxy.select_fault = lambda request: fault if request.method == "GET" and request.key.startswith("packs/") else None
    writer.write_file("plan.dwg", make_content("version 2", 3 * MIB))
    london.drain()
    time.sleep(31)  # The previous version may be served for 30 s.
    start_time = time.monotonic()
    actual = get_label(reader.try_read_file("plan.dwg"))
    duration = time.monotonic() - start_time
    check_condition(actual != "version 1" and duration < TIMEOUT, f"the read fails within {TIMEOUT} s", f"{actual!r} after {duration:.0f} s")
    sequencer.proxy.select_fault = paris.proxy.select_fault = lambda request: None
    check_condition(wait_until(lambda: get_label(reader.try_read_file("plan.dwg")) == "version 2", 90), "the read succeeds once the store answers")


run_scenario(run_test)
