#!/usr/bin/python3
"""A recovering member discards unstored documents whose names look temporary, and stores the tombstone of a rename to such a name.
If its peer is then lost, so are the documents, although this member's disk had them (B1, B2, R8, R9).

--control uses names with an extension.
"""
from pairlib import *

EXTENSION = ".dwg" if IS_CONTROL else ""


def run_test(cluster):
    first, second = cluster.start_pair("london")
    client = first.connect()
    client.write_file("plan.dwg", make_content("stored"))
    drain_gateway(first)
    first.cut_uplink(), second.cut_uplink()
    time.sleep(3)
    client.write_file(f"E2024001{EXTENSION}", make_content("new"))
    client.rename("plan.dwg", f"A2024002{EXTENSION}")

    first.cut_peer_link()
    time.sleep(5)
    client.write_file("alone.dwg", make_content("alone"))
    first.kill()
    require(second.log_command("pair", "takeover", "--force").returncode == 0, "the second member takes over")
    first.restore_peer_link()
    first.start()
    require(wait_until(lambda: first.get_pair_status().get("role") == "recovering"), "the first member recovers")
    time.sleep(3)

    second.kill()
    first.restore_uplink()
    time.sleep(5)
    require(first.log_command("pair", "takeover", "--force").returncode == 0, "the first member takes over")
    first.wait_for_share()
    drain_gateway(first)
    labels = read_labels(first.connect())
    check(labels == {f"E2024001{EXTENSION}": "new", f"A2024002{EXTENSION}": "stored", "alone.dwg": "alone"}, "every acknowledged save is present", labels)


run_scenario(run_test)
