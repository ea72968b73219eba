#!/usr/bin/python3
"""rollback-4: a sequencer appends beyond the gap of a failover, and the original bucket returns without those batches. The steps of backup.md must name or keep each save.

--control has no failover.
"""
import signal

from failover_harness import LATER_NAMES, LOST_NAMES, append_beyond_gap, save_files
from storage_harness import IS_CONTROL, check_condition, make_content, run_scenario


def run_test(cluster):
    original = cluster.start_store()
    sequencer, london = cluster.add_sequencer(has_proxy=True), cluster.add_gateway("london", has_proxy=True)
    if IS_CONTROL:
        save_files(london, LOST_NAMES + LATER_NAMES)
    else:
        append_beyond_gap(cluster, london, sequencer)
    london.stop(signal.SIGTERM), sequencer.stop(signal.SIGTERM)
    cluster.store = original
    london.proxy.store_port = sequencer.proxy.store_port = original.port
    output = london.run_command("rebuild-index").stdout
    sequencer.start(), london.start()
    london.run_command("verify", "--repair")
    save_files(london, ["last.dwg"])
    result = london.run_command("verify", "--read-content")
    check_condition(result.returncode == 0, "verify finds nothing", result.stdout)
    client = cluster.add_gateway("oslo").connect()
    missing = [name for name in LOST_NAMES + LATER_NAMES if client.try_read_file(name) != make_content(name)]
    check_condition(all(name in LATER_NAMES and f"lost save: {name}" in output for name in missing), "each missing save is a later one, and is named", (missing, output))


run_scenario(run_test)
