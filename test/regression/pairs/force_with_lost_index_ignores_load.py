#!/usr/bin/python3
"""pairs4-1: a standby that has lost its index before `pair takeover --force` lets a stale save replace an edit with no copy.

With --control the edit is saved after the takeover.
"""
import shutil

from pairlib import *


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, bob = paris.connect("ana"), primary.connect("bob")
    ana.write_file("plan.dwg", make_content("version 1"))
    reader = primary.connect("mallory")
    require(wait_until(lambda: reader.read_file("plan.dwg") == make_content("version 1")), "london has version 1")
    primary.cut_uplink(), standby.cut_uplink(), primary.cut_peer_link()
    time.sleep(8)
    require(bob.read_file("plan.dwg") == make_content("version 1"), "bob loads version 1 at the isolated primary")
    if not IS_CONTROL:
        ana.write_file("plan.dwg", make_content("edit of ana"))
    drain_gateway(paris)
    standby.kill()
    shutil.rmtree(f"{standby.state_directory}/index")
    time.sleep(33)  # The edit leaves the arrival window.
    standby.restore_uplink()
    standby.start()
    require(standby.log_command("pair", "takeover", "--force").returncode == 0, "pair takeover --force succeeds")
    standby.wait_for_share()
    if IS_CONTROL:
        ana.write_file("plan.dwg", make_content("edit of ana"))
    reader = standby.connect("mallory")
    require(wait_until(lambda: reader.read_file("plan.dwg") == make_content("edit of ana")), "the successor has the edit of ana")
    time.sleep(33)  # Beyond the 30 s in which a save without a load record makes a copy.
    bob.reconnect(standby.smb_port)
    bob.write_file("plan.tmp", make_content("edit of bob"))
    bob.delete("plan.dwg")
    bob.rename("plan.tmp", "plan.dwg")
    drain_gateway(standby)
    labels = read_labels(reader)
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
