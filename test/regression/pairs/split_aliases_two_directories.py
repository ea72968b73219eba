#!/usr/bin/python3
"""seeds-7: one member of a split pair merges an unstored directory into another office's, and the other renames it.

The office then shows the other directory's files under the new name, and saves its own files there.
--control renames the directory before the split.
"""
from pairlib import *


def run_test(cluster):
    (primary, standby), paris = cluster.start_pair("london"), cluster.start_single("paris")
    ana, bob = paris.connect("ana"), primary.connect("bob")
    primary.cut_uplink(), standby.cut_uplink()
    ana.make_directory("tender")
    ana.write_file("tender/offer.pdf", make_content("offer"))
    drain_gateway(paris)
    bob.make_directory("tender")
    if IS_CONTROL:
        bob.rename("tender", "scratch")
    primary.cut_peer_link()
    time.sleep(8)
    if not IS_CONTROL:
        bob.rename("tender", "scratch")
    require(standby.run_command("pair", "takeover", "--force").returncode == 0, "the forced takeover succeeds")
    standby.restore_uplink()
    drain_gateway(standby)
    bob = rejoin_member(primary).connect("bob")
    require(wait_until(lambda: len(bob.list_directory()) == len(ana.list_directory()) == 2), "both offices list two directories")
    expected = {"scratch/": None, "tender/": None, "tender/offer.pdf": "offer"}
    check(read_labels(bob) == read_labels(ana) == expected, f"both offices show {expected}", (read_labels(bob), read_labels(ana)))
    bob.write_file("scratch/note.txt", make_content("note"))
    expected["scratch/note.txt"] = "note"
    check(wait_until(lambda: read_labels(ana) == expected), "a new file reaches paris in its own directory", read_labels(ana))


run_scenario(run_test)
