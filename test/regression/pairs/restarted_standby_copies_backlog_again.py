#!/usr/bin/python3
"""A standby that restarts copies the whole backlog again, although it has all of it. The office is unprotected meanwhile.

--control leaves the restart out.
"""
from pairlib import *

FILE_COUNT, FILE_SIZE = 16, 2 << 20


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.cut_uplink(), standby.cut_uplink()
    client = primary.connect()
    for index in range(FILE_COUNT):
        client.write_file(f"model{index}.rvt", make_content(f"model{index}", FILE_SIZE))
    wait_for_protection(primary, standby)
    initial_bytes = primary.get_pair_status()["sent_bytes"]
    if not IS_CONTROL:
        standby.stop()
        standby.start()
    require(wait_until(lambda: standby.get_pair_status().get("role") == "standby"), "the second member is the standby")
    wait_for_protection(primary, standby)
    sent_bytes = primary.get_pair_status()["sent_bytes"] - initial_bytes
    check(sent_bytes < FILE_COUNT * FILE_SIZE // 2, "the primary sends less than half of the backlog again", sent_bytes)


run_scenario(run_test)
