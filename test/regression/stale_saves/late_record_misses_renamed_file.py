#!/usr/bin/python3
"""saves11-3 (B3, B13, C19): a late load record makes neither a copy nor a notice if the file was renamed after the stale save.

Ana loads a file in Paris, which cannot store her load record. In London a scanner of her laptop reads Ben's newer version, and
she saves over it and renames the file. The record is stored after London's timers have advanced by 31 minutes.
--control leaves out the rename.
"""
import sys
import time

import process_clock
from storage_harness import IS_CONTROL, check_condition, make_content, require_condition, run_scenario, wait_until

PATH, REVIEW_SECONDS = "plan.dwg", 31 * 60


def make_document(*labels):
    return b"".join(make_content(label) for label in labels)


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    paris, london = cluster.add_gateway("paris", has_proxy=True), cluster.configure_node("london", "gateway", "", True, None)
    london.command = [sys.executable, process_clock.__file__, "0", *london.command]
    ana, ben = paris.connect("ana"), london.start().connect("ben")
    base, ben_document, ana_document = make_document("a", "b", "c", "d"), make_document("a", "ben", "c", "d"), make_document("a", "b", "c", "ana")

    def count_record_requests(gateway, method):
        return sum(request[1] == method and "loads" in request[2] for request in gateway.proxy.requests)

    paris.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if request.method == "PUT" and "loads" in request.key else None
    ben.write_file(PATH, base)
    require_condition(wait_until(lambda: ana.try_read_file(PATH) == base, 60), "Ana loads the file")
    ben.write_file(PATH, ben_document)
    london.drain()
    process_clock.set_clock_offset(london.process.pid, 40, 40)
    ana.port = london.port
    ana.reconnect()
    time.sleep(3)
    ana.read_file(PATH)
    ana.write_file(PATH, ana_document)
    london.drain()
    if not IS_CONTROL:
        ana.rename(PATH, "plan final.dwg")
    london.drain()
    fetch_count = count_record_requests(london, "GET")
    process_clock.set_clock_offset(london.process.pid, 60, 40 + REVIEW_SECONDS)
    require_condition(wait_until(lambda: count_record_requests(london, "GET") > fetch_count, 60), "london reviews the save again")
    time.sleep(5)
    paris.proxy.select_fault = lambda request: None
    require_condition(wait_until(lambda: count_record_requests(paris, "PUT"), 60), "paris stores the load record")
    ana.reconnect()
    ben.reconnect()
    has_copy = wait_until(lambda: any(ben.read_file(name) == ben_document for name in ben.list_directory()), 20)
    check_condition(has_copy, "Ben's edit has a name", (list(ben.list_directory()), london.run_command("conflicts").stdout))


run_scenario(run_test)
