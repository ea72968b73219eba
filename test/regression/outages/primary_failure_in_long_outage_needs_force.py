#!/usr/bin/python3
"""journal-24: if a pair's primary fails during an outage of the store, its standby serves only after --force.

--control ends the outage before the failure.
"""
from pairlib import *


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    primary.connect().write_file("plan.dwg", make_content("saved"))
    drain_gateway(primary)
    for member in [] if IS_CONTROL else members:
        member.cut_uplink()
    primary.kill()
    check(wait_until(standby.is_serving, 60 if IS_CONTROL else 15), "the standby serves", standby.get_pair_status())


run_scenario(run_test)
