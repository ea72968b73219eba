#!/usr/bin/python3
"""K20: an unstored save of at most 1 MiB has its only bytes in a journal segment, and is lost with it.

--control leaves the segments.
"""
import pathlib
from pairlib import *


def run_test(cluster):
    gateway = cluster.start_single("london")
    client, content = gateway.connect(), make_content("unstored", 512 << 10)
    drain_gateway(gateway)
    gateway.cut_uplink()
    client.write_file("unstored.dwg", content)
    gateway.kill()
    for path in [] if IS_CONTROL else pathlib.Path(gateway.state_directory).glob("journal/0*"):
        path.write_bytes(bytes(path.stat().st_size))
    gateway.restore_uplink()
    gateway.start()
    gateway.wait_for_share()
    drain_gateway(gateway)
    check(try_read(gateway.connect(), "unstored.dwg") == content, "the acknowledged save is readable", gateway.run_command("conflicts").stdout)


run_scenario(run_test)
