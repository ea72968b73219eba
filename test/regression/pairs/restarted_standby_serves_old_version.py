#!/usr/bin/python3
"""A standby is switched off in an outage. The primary acknowledges a save alone, and fails. The standby restarts and serves the older version.

--control leaves the outage out, so the primary records in the bucket that it is alone.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client = primary.connect()
    client.write_file("plan.dwg", make_content("first"))
    drain_gateway(primary)
    wait_for_protection(primary, standby)
    if not IS_CONTROL:
        primary.cut_uplink()
    standby.kill()
    client.write_file("plan.dwg", make_content("second"))
    primary.kill()
    standby.start()
    label = get_label(standby.connect().read_file("plan.dwg")) if wait_until(standby.is_serving, 35) else None
    check(label in (None, "second"), "the standby serves the acknowledged save, or waits for `pair takeover --force`", label)


run_scenario(run_test)
