#!/usr/bin/python3
"""A standby joins during an outage, and the primary fails as the outage ends. The standby holds every save, but does not take over.

--control leaves the outage out.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client = primary.connect()
    client.write_file("plan.dwg", make_content("first"))
    drain_gateway(primary)
    time.sleep(3)  # The standby's index follows the feed.
    standby.stop()
    time.sleep(5)  # The primary records in the bucket that it is alone.
    if not IS_CONTROL:
        primary.cut_uplink(), standby.cut_uplink()
    standby.start()
    require(wait_until(lambda: standby.get_pair_status().get("role") == "standby"), "the second member becomes the standby")
    wait_for_protection(primary, standby)
    time.sleep(3)
    primary.kill()
    standby.restore_uplink()
    check(wait_until(standby.is_serving, 20), "the standby serves within 20 s", standby.get_pair_status())


run_scenario(run_test)
