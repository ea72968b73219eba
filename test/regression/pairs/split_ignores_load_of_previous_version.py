#!/usr/bin/python3
"""pairs-1: an isolated primary serves a cached older version than it lists. After --force, a save over the listed one gets no copy.

--control isolates the primary before the newer version is saved.
"""
from pairlib import *

EDIT_SIZE = 16 << 20


def get_feed_position(gateway):
    return next(site["position"] for site in gateway.query_json("status")[0]["sites"] if site["name"] == gateway.site)


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, bob, reader = paris.connect("ana"), primary.connect("bob"), primary.connect("mallory")
    ana.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: reader.read_file("plan.dwg") == make_content("version 1")), "london has version 1")
    for member in primary, standby:  # The content of the edit cannot arrive in time.
        member.store_proxy.bytes_per_second = member.sequencer_proxy.bytes_per_second = 20_000
    if IS_CONTROL:
        primary.cut_uplink(), standby.cut_uplink()
    ana.write_file("plan.dwg", make_content("edit of ana", EDIT_SIZE))
    drain_gateway(paris)
    if not IS_CONTROL:
        position = get_feed_position(paris)
        require(wait_until(lambda: get_feed_position(primary) >= position, 60), "london has the record of the edit")
        time.sleep(35)  # Beyond the 30 s in which a save without a load record makes a copy.
    primary.cut_uplink(), standby.cut_uplink(), primary.cut_peer_link()
    time.sleep(8)
    require(bob.read_file("plan.dwg") == make_content("version 1"), "bob loads version 1 at the isolated primary")
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.store_proxy.bytes_per_second = standby.sequencer_proxy.bytes_per_second = None
    standby.restore_uplink()
    reader = standby.connect("mallory")
    require(wait_until(lambda: get_label(reader.read_file("plan.dwg")) == "edit of ana", 60), "the successor has the edit of ana")
    bob.reconnect(standby.smb_port)
    bob.write_file("plan.dwg", make_content("edit of bob"))
    drain_gateway(standby)
    labels = read_labels(reader)
    check({"edit of ana", "edit of bob"} <= set(labels.values()), "both edits are on the share", labels)


run_scenario(run_test)
