#!/usr/bin/python3
"""The link between the members fails during a store outage of 7 s. After the outage, neither member serves (R5, R6, B9, B10).

The store is paused, so the standby's claim is written when it resumes. The standby ignores that claim, and the primary yields to it.
With --control the network drops the claim.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client, store = primary.connect(), cluster.processes[0]
    client.write_file("cached.dwg", make_content("cached"))
    drain_gateway(primary)
    require(wait_until(lambda: standby.get_pair_status().get("is_protected")), "the standby reports protection")
    time.sleep(3)

    primary.cut_uplink()
    if IS_CONTROL:
        standby.cut_uplink()
    store.send_signal(signal.SIGSTOP)
    primary.cut_peer_link()
    require(wait_until(lambda: standby.get_pair_status().get("needs_force")), "the standby detects the outage")
    store.send_signal(signal.SIGCONT)
    client.write_file("unstored.dwg", make_content("unstored"))
    time.sleep(2)
    primary.restore_uplink(), standby.restore_uplink()

    time.sleep(10)  # Each member reads the record every 5 s.
    serving = wait_until(lambda: primary.is_serving() or standby.is_serving(), 30)
    primary.log_command("pair", "status"), standby.log_command("pair", "status")
    check(serving, "a member serves 40 s after the outage, while both run and reach the store")


run_scenario(run_test)
