#!/usr/bin/python3
"""core1-1: reads of small uncached files hang once the path drops full-size UDP packets (T19, T20, B5).

TCP to the sequencer and to the store works throughout. --control: the path drops every UDP packet.
"""
import time

from link_proxy import LinkProxy
from storage_harness import (
    IS_CONTROL,
    check_condition,
    get_label,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

PATH_MTU, HEADER_BYTES = 1280, 28


def run_test(cluster):
    cluster.start_store()
    sequencer = cluster.add_sequencer()
    london = cluster.add_gateway("london")
    link = LinkProxy(sequencer.port, round_trip=0.2)
    cluster.sequencers = [link]
    sydney = cluster.add_gateway("sydney")
    writer, reader = london.connect("ana"), sydney.connect("ben", timeout=40)
    require_condition(wait_until(lambda: "UDP to" in sydney.run_command("status").stdout), "sydney uses UDP")
    time.sleep(10)  # The initial rate probes end.
    link.should_drop = lambda datagram: IS_CONTROL or len(datagram) + HEADER_BYTES > PATH_MTU
    writer.write_file("notes.txt", make_content("version 1", 1500))
    require_condition(wait_until(lambda: "notes.txt" in reader.list_directory()), "sydney lists notes.txt")
    try:
        result = get_label(reader.try_read_file("notes.txt"))
    except TimeoutError:
        result = "no response within 40 s"
    check_condition(result == "version 1", "sydney reads the stored file", result)
    print(sydney.run_command("status").stdout)


run_scenario(run_test)
