#!/usr/bin/python3
"""K20: the last save is overwritten with zeros in both a journal segment and its mirror. It is lost with no report.

--control leaves the mirror whole.
"""
import pathlib
from pairlib import *


def run_test(cluster):
    gateway = cluster.start_single("london")
    client, state_directory = gateway.connect(), pathlib.Path(gateway.state_directory)
    client.write_file("stored.dwg", make_content("stored"))
    drain_gateway(gateway)
    gateway.cut_uplink()
    # The mirror is read first, so that it has no frame that the segment lacks.
    earlier_contents = {path: path.read_bytes() for path in sorted(state_directory.glob("journal/*" if IS_CONTROL else "journal*/*"), reverse=True)}
    content = make_content("unstored")
    client.write_file("unstored.dwg", content)
    gateway.kill()

    require(any(content in path.read_bytes() for path in earlier_contents), "an earlier journal segment holds the save")
    for path, earlier in earlier_contents.items():
        path.write_bytes(earlier.ljust(path.stat().st_size, b"\0"))
    gateway.restore_uplink()
    gateway.start()
    gateway.wait_for_share()
    client.reconnect()
    check(wait_until(lambda: try_read(client, "unstored.dwg") == content or "damaged" in gateway.run_command("conflicts").stdout, 20),
          "the acknowledged save is readable, or damage is reported", (read_labels(client), gateway.run_command("conflicts").stdout))


run_scenario(run_test)
