#!/usr/bin/python3
"""B5. While the store throttles listings but serves every GET and PUT, no save reaches another site.

--control: listings succeed.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    sequencer = cluster.add_sequencer(has_proxy=True)
    london, oslo = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("oslo", has_proxy=True)
    ana, ben = london.connect("ana"), oslo.connect("ben")
    ana.write_file("first.dwg", b"first")
    require_condition(wait_until(lambda: ben.try_read_file("first.dwg") == b"first"), "first.dwg reaches oslo")
    if not IS_CONTROL:
        for node in sequencer, london, oslo:
            node.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if "list-type" in request.target else None
    time.sleep(10)
    ana.write_file("second.dwg", b"second")
    check_condition(wait_until(lambda: ben.try_read_file("second.dwg") == b"second", 35), "second.dwg reaches oslo within 35 s")


run_scenario(run_test)
