#!/usr/bin/python3
"""history9-3 (B1, B2): in an outage a user copies a cached file, whose version gc has deleted. The acknowledged copy disappears when the outage ends.

The office has every byte of it in its cache. gc has its default retention; only the clocks of the cluster's own processes are offset.
--control leaves out the gc run.
"""
import signal
import subprocess
import sys
import time

import process_clock
from storage_harness import BIN_DIRECTORY, CREATE, IS_CONTROL, MIB, READ_WRITE, check_condition, get_label, make_content, require_condition, run_scenario, wait_until

DAY_SECONDS = 86400


def restart_with_clock_offset(nodes, offset_seconds):
    for node in reversed(nodes):
        node.stop(signal.SIGTERM)
    for node in nodes:
        command = node.command
        node.command = [sys.executable, process_clock.__file__, str(offset_seconds), *command]
        node.start()
        node.command = command
    time.sleep(3)


def run_collector(cluster, offset_seconds):
    command = [sys.executable, process_clock.__file__, str(offset_seconds), f"{BIN_DIRECTORY}/sitefs", "--config", cluster.tools.config_path, "gc"]
    output = subprocess.run([*command, "--work-directory", f"{cluster.directory}/gc"], capture_output=True, text=True, timeout=120).stdout
    require_condition(output.startswith("Deleted 1 version"), f"gc deletes version 1: {output}")


def run_test(cluster):
    nodes = [cluster.start_store(), cluster.add_sequencer(), cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=[])]
    london, paris = nodes[2:]
    ana, ben, content = london.connect("ana"), paris.connect("ben"), make_content("version 1", 3 * MIB)
    ana.write_file("plan.dwg", content)
    require_condition(wait_until(lambda: ben.read_file("plan.dwg") == content), "paris reads version 1")
    restart_with_clock_offset(nodes, 4 * DAY_SECONDS)  # After 3 days without a use, paris fetches no new version.
    ana.reconnect()
    ana.write_file("plan.dwg", make_content("version 2", 3 * MIB))
    london.drain()
    time.sleep(2)
    restart_with_clock_offset(nodes, 35 * DAY_SECONDS)
    if not IS_CONTROL:
        run_collector(cluster, 35 * DAY_SECONDS)
    cluster.set_partition(paris, True)
    time.sleep(6)
    ana.reconnect()
    ben.reconnect()
    source, target = ben.open("plan.dwg"), ben.open("tender.dwg", READ_WRITE, CREATE)
    ben.copy_range(source, target, 0, 0, len(content))
    ben.close(target)
    ben.close(source)
    require_condition(ben.read_file("tender.dwg") == content, "paris reads the copy in the outage")
    cluster.set_partition(paris, False)
    wait_until(lambda: ana.read_file("tender.dwg") == content, 35)
    print(london.run_command("conflicts").stdout)
    for site, client in ("london", ana), ("paris", ben):
        actual = client.try_read_file("tender.dwg")
        check_condition(actual == content, f"{site} has the acknowledged copy", get_label(actual))


run_scenario(run_test)
