#!/usr/bin/python3
"""K20: the journal's segments are lost and its mirror is whole. An unstored save of 2 MiB must survive.

--control keeps the segments.
"""
import os
import pathlib

from pairlib import IS_CONTROL, check, drain_gateway, run_scenario, try_read, wait_until


def run_test(cluster):
    gateway, content = cluster.start_single("london"), os.urandom(2 << 20)
    client = gateway.connect()
    drain_gateway(gateway)
    gateway.cut_uplink()
    client.make_directory("project")  # The save's put waits for this, so the healed link cannot deliver it.
    client.write_file("project/large.dwg", content)
    gateway.kill()
    if not IS_CONTROL:
        for path in pathlib.Path(gateway.state_directory).glob("journal/*"):
            path.unlink()
    gateway.restore_uplink()
    gateway.start()
    gateway.wait_for_share()
    client.reconnect()
    check(wait_until(lambda: try_read(client, "project/large.dwg") == content, 10), "the save is readable", gateway.run_command("conflicts").stdout)


run_scenario(run_test)
