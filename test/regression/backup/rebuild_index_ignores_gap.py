#!/usr/bin/python3
"""rollback-3: a sequencer appends beyond the gap of a rollback. If the cleanup misses the first of those batches, rebuild-index exits with 0 and names no lost save.

--control deletes them all, as backup.md says.
"""
import signal

from failover_harness import LOST_NAMES, append_beyond_gap, list_keys
from storage_harness import IS_CONTROL, check_condition, run_scenario


def run_test(cluster):
    cluster.start_store()
    sequencer, london = cluster.add_sequencer(has_proxy=True), cluster.add_gateway("london", has_proxy=True)
    keys = append_beyond_gap(cluster, london, sequencer)
    london.stop(signal.SIGTERM), sequencer.stop(signal.SIGTERM)
    missed_keys = set() if IS_CONTROL else {min(list_keys(cluster, ["feed/"]) - keys)}
    for key in list_keys(cluster) - keys - missed_keys:
        cluster.send_store_request("DELETE", key)
    result = london.run_command("rebuild-index")
    check_condition(result.returncode == 3, "rebuild-index exits with 3", (result.returncode, result.stdout[-250:]))
    check_condition(all(f"lost save: {name}" in result.stdout for name in LOST_NAMES), "it names each lost save", result.stdout)


run_scenario(run_test)
