#!/usr/bin/python3
"""After `drain --disconnect`, a primary that alone loses the store hands over, which reopens the share (a variant of pairs-8).

--control leaves the primary's uplink up.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    require(primary.log_command("drain", "--disconnect").returncode == 0, "the share is closed")
    if not IS_CONTROL:
        primary.cut_uplink()
    check(not wait_until(lambda: primary.is_serving() or standby.is_serving(), 35), "the share stays closed")


run_scenario(run_test)
