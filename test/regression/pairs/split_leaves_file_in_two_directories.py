#!/usr/bin/python3
"""seeds-7: one member of a split pair merges an unstored directory into another office's, and the other renames it. Its file ends up in both.

--control renames the directory before the split.
"""
import time

from pairlib import IS_CONTROL, check, drain_gateway, make_content, read_labels, rejoin_member, require, run_scenario, wait_until


def count_notes(client):
    return list(read_labels(client).values()).count("note")


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, bob = paris.connect("ana"), primary.connect("bob")
    primary.cut_uplink(), standby.cut_uplink()
    ana.make_directory("tender")
    drain_gateway(paris)
    bob.make_directory("tender")
    bob.write_file("tender/note.txt", make_content("note"))
    if IS_CONTROL:
        bob.rename("tender", "scratch")
    require(primary.get_pair_status().get("is_protected"), "both members have the file")
    primary.cut_peer_link()
    time.sleep(8)
    if not IS_CONTROL:
        bob.rename("tender", "scratch")
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.restore_uplink()
    drain_gateway(standby)
    serving = rejoin_member(primary)
    require(wait_until(lambda: len(ana.list_directory()) == 2, 60), "paris lists both directories")
    drain_gateway(serving)
    wait_until(lambda: count_notes(ana) == (1 if IS_CONTROL else 2), 60)
    check(count_notes(ana) == 1, "one directory has the file", read_labels(ana))


run_scenario(run_test)
