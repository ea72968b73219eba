#!/usr/bin/python3
"""A journal segment is truncated during a power loss, which also takes the unsynced end of its mirror. Acknowledged saves are lost with no report.

The power loss is a kill and a return of the mirror to its earlier bytes. --control leaves the mirror whole.
"""
import pathlib
from pairlib import *


def run_test(cluster):
    gateway = cluster.start_single("london")
    client, state_directory = gateway.connect(), pathlib.Path(gateway.state_directory)
    client.write_file("stored.dwg", make_content("stored"))
    drain_gateway(gateway)
    gateway.cut_uplink()
    mirror_contents = {path: path.read_bytes() for path in state_directory.glob("journal-mirror/*")}
    content = make_content("unstored")
    client.write_file("unstored.dwg", content)
    gateway.kill()

    segments = [path for path in state_directory.glob("journal/*") if content in path.read_bytes()]
    require(len(segments) == 1, "one journal segment holds the save")
    os.truncate(segments[0], segments[0].read_bytes().index(content))
    if not IS_CONTROL:
        for path in state_directory.glob("journal-mirror/*"):
            path.write_bytes(mirror_contents.get(path, b""))
    gateway.restore_uplink()
    gateway.start()
    gateway.wait_for_share()
    client.reconnect()
    check(wait_until(lambda: try_read(client, "unstored.dwg") == content or "damaged" in gateway.run_command("conflicts").stdout, 20),
          "the acknowledged save is readable, or damage is reported", (read_labels(client), gateway.run_command("conflicts").stdout))


run_scenario(run_test)
