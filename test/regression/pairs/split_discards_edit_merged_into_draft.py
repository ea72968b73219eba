#!/usr/bin/python3
"""pairs7-5: a split must not discard another office's stored edit that the standby has merged into a published draft (B3, B6, B13, P11).

In London, one device holds a durable handle of a file, and another writes and flushes a named stream of it. Paris saves the file.
The primary loses its uplink, Paris saves again, and the pair splits. The writer finishes its stream at the isolated primary. The network returns.
--tag: London writes the data under a byte-range lock, and Paris writes two named streams.
--control: nobody holds a durable handle, so the standby recovers the draft before it has Paris's second save.
"""
import os
import struct
import sys
import time

from pairlib import IS_CONTROL, OPEN, OPEN_IF, READ_WRITE, check, drain_gateway, make_content, rejoin_member, require, run_scenario, try_read

PATH, PAGE_SIZE, IS_TAG = "parts.db", 4096, "--tag" in sys.argv


def open_durable(client, path):
    """Opens path with a read and handle lease and a durable handle."""
    name = path.encode("utf-16le")
    padding = bytes(-len(name) % 8)
    contexts = struct.pack("<IHHHHI", 56, 16, 4, 0, 24, 32) + b"RqLs" + bytes(4) + os.urandom(16) + struct.pack("<IIQ", 3, 0, 0)
    contexts += struct.pack("<IHHHHI", 0, 16, 4, 0, 24, 16) + b"DHnQ" + bytes(20)
    header = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, READ_WRITE, 0, 7, OPEN, 0, 120, len(name), 120 + len(name + padding), len(contexts))
    require(b"DHnQ" in client.send_request(5, header + name + padding + contexts), "the handle is durable")


def save_edit(client, index):
    if IS_TAG:
        client.write_file(f"{PATH}:tag{index}", make_content(f"paris {index}"))
        return
    handle = client.open(PATH, READ_WRITE)
    client.read(handle)
    client.write(handle, make_content(f"paris {index}", PAGE_SIZE), index * PAGE_SIZE)
    client.close(handle)


def has_second_edit(client):
    contents = [try_read(client, name + ":tag2" * IS_TAG) for name in client.list_directory()]
    return any(isinstance(content, bytes) and b"paris 2\n" in content for content in contents)


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    paris = cluster.start_single("paris")
    ana, colleague, bob = primary.connect("ana"), primary.connect("mallory"), paris.connect("bob")
    ana.write_file(PATH, make_content("original", 3 * PAGE_SIZE))
    drain_gateway(primary)
    time.sleep(3)
    if not IS_CONTROL:
        open_durable(colleague, PATH)
    handle = ana.open(PATH, READ_WRITE) if IS_TAG else ana.open(PATH + ":notes", READ_WRITE, OPEN_IF, sharing=0)
    if IS_TAG:
        ana.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 0, 3 * PAGE_SIZE, 0x12, 0))
    ana.read(handle)
    ana.write(handle, make_content("london 0", PAGE_SIZE))
    ana.flush(handle)
    save_edit(bob, 1)
    drain_gateway(paris)
    time.sleep(3)
    primary.cut_uplink()
    save_edit(bob, 2)
    drain_gateway(paris)
    primary.cut_peer_link()
    standby.wait_for_share(90)
    time.sleep(4)
    ana.write(handle, make_content("london 1", PAGE_SIZE), PAGE_SIZE)
    ana.flush(handle)
    ana.close(handle)
    time.sleep(15)  # The standby publishes the draft that nobody has reclaimed.
    drain_gateway(standby)
    require(has_second_edit(standby.connect("bob")), "the standby shows the second edit of paris")
    serving = rejoin_member(primary)
    drain_gateway(serving)
    time.sleep(6)
    for gateway in serving, paris:
        client = gateway.connect("bob")
        check(has_second_edit(client), f"a file at {gateway.site} has the second edit of paris", sorted(client.list_directory()))
    paris.log_command("conflicts")
    paris.log_command("conflicts", "--auxiliary")
    paris.log_command("versions", PATH)


run_scenario(run_test)
