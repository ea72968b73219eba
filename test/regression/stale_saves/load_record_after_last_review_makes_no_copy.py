#!/usr/bin/python3
"""K18: Ana loads a file in Paris, which cannot store her load record. She travels to London, and saves over Ben's newer version.

The record is stored after London's timers have advanced by 31 minutes. Ben's edit must get a conflict copy (C28, C31).
--control stores the record before that.
"""
import sys

import process_clock
from storage_harness import IS_CONTROL, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

PATH, REVIEW_SECONDS = "plan.dwg", 31 * 60


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    paris, london = cluster.add_gateway("paris", has_proxy=True), cluster.configure_node("london", "gateway", "", True, None)
    london.command = [sys.executable, process_clock.__file__, "0", *london.command]
    ana, ben = paris.connect("ana"), london.start().connect("ben")

    def count_record_requests(gateway, method):
        return sum(request[1] == method and "loads" in request[2] for request in gateway.proxy.requests)

    def store_record():
        paris.proxy.select_fault = lambda request: None
        require_condition(wait_until(lambda: count_record_requests(paris, "PUT"), 60), "paris stores the load record")

    def read_labels():
        return {name: get_label(ben.read_file(name)) for name in ben.list_directory()}

    paris.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if request.method == "PUT" and "loads" in request.key else None
    ben.write_file(PATH, make_content("base"))
    require_condition(wait_until(lambda: ana.read_file(PATH), 60), "Ana loads the file")
    ben.write_file(PATH, make_content("ben"))
    london.drain()
    process_clock.set_clock_offset(london.process.pid, 40, 40)  # A version under 30 s old gets a copy without a record (C29).
    ana.port = london.port
    ana.reconnect()
    ana.write_file(PATH, make_content("ana"))
    london.drain()
    require_condition(read_labels() == {PATH: "ana"}, "the save has no copy without the record")
    if IS_CONTROL:
        store_record()
    fetch_count = count_record_requests(london, "GET")
    process_clock.set_clock_offset(london.process.pid, 60, 40 + REVIEW_SECONDS)
    require_condition(wait_until(lambda: count_record_requests(london, "GET") > fetch_count, 60), "london reviews the save again")
    if not IS_CONTROL:
        store_record()
    ana.reconnect()
    ben.reconnect()
    check_condition(wait_until(lambda: "ben" in read_labels().values(), 10), "Ben's edit has a name", (read_labels(), london.run_command("conflicts").stdout))


run_scenario(run_test)
