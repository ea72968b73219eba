#!/usr/bin/python3
"""journal-37: both members of a pair are off, and an unstored save is damaged on the disk of the one that starts first.

The other has the save, so it must survive. --control leaves out the damage.
"""
import pathlib
from pairlib import *


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    content = make_content("model", 3 << 20)
    for member in members:
        member.cut_uplink()
    primary.connect().write_file("model.rvt", content)
    for member in members:
        member.process.send_signal(signal.SIGSTOP)
    for member in members:
        member.kill()
    blob_paths = list(pathlib.Path(primary.state_directory).glob("**/blobs/*"))
    require(blob_paths, "the save has a blob file")
    for path in [] if IS_CONTROL else blob_paths:
        path.write_bytes(bytes(path.stat().st_size))
    primary.restore_uplink()
    primary.start()
    primary.wait_for_share(90)
    drain_gateway(primary)
    standby.restore_uplink()
    standby.start()
    serving, _ = wait_for_protection(*members)
    drain_gateway(serving)
    check(try_read(serving.connect(), "model.rvt") == content, "the acknowledged save is readable", serving.run_command("conflicts").stdout)


run_scenario(run_test)
