#!/usr/bin/python3
"""pairs7-7: another office's edit must keep its name against a flushed page that is rolled back at an isolated primary (B6, P11).

In London, one device holds a durable handle of a file, and another overwrites a page under a lock and flushes. The primary loses its
uplink, Paris edits the file, and the pair splits. The writer rolls back at the primary. --control: nobody holds a durable handle.
"""
import os
import struct
import time

from pairlib import IS_CONTROL, OPEN, READ_WRITE, check_equal, drain_gateway, make_content, rejoin_member, require, run_scenario, wait_until

PATH, PAGE_SIZE = "parts.db", 4096
ORIGINAL, EDITED_PAGE = make_content("original", 2 * PAGE_SIZE), make_content("paris", PAGE_SIZE)


def open_durable(client, path):
    """Opens path with a read and handle lease and a durable handle."""
    name = path.encode("utf-16le")
    padding = bytes(-len(name) % 8)
    contexts = struct.pack("<IHHHHI", 56, 16, 4, 0, 24, 32) + b"RqLs" + bytes(4) + os.urandom(16) + struct.pack("<IIQ", 3, 0, 0)
    contexts += struct.pack("<IHHHHI", 0, 16, 4, 0, 24, 16) + b"DHnQ" + bytes(20)
    header = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, READ_WRITE, 0, 7, OPEN, 0, 120, len(name), 120 + len(name + padding), len(contexts))
    require(b"DHnQ" in client.send_request(5, header + name + padding + contexts), "the handle is durable")


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    paris = cluster.start_single("paris")
    ana, colleague, bob = primary.connect("ana"), primary.connect("mallory"), paris.connect("bob")
    ana.write_file(PATH, ORIGINAL)
    drain_gateway(primary)
    require(wait_until(lambda: bob.exists(PATH), 60), "paris has the file")
    if not IS_CONTROL:
        open_durable(colleague, PATH)
    handle = ana.open(PATH, READ_WRITE)
    ana.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 0, 2 * PAGE_SIZE, 0x12, 0))
    ana.read(handle)
    ana.write(handle, make_content("uncommitted", PAGE_SIZE))
    ana.flush(handle)
    primary.cut_uplink()
    remote_handle = bob.open(PATH, READ_WRITE)
    bob.read(remote_handle)
    bob.write(remote_handle, EDITED_PAGE, PAGE_SIZE)
    bob.close(remote_handle)
    drain_gateway(paris)
    primary.cut_peer_link()
    standby.wait_for_share(90)
    time.sleep(4)
    ana.write(handle, ORIGINAL[:PAGE_SIZE])
    ana.flush(handle)
    ana.close(handle)
    require(wait_until(lambda: len(bob.list_directory()) > 1, 120), "the standby publishes the draft that nobody has reclaimed")
    drain_gateway(rejoin_member(primary))
    time.sleep(5)
    check_equal(paris.connect("mallory").read_file(PATH) == ORIGINAL[:PAGE_SIZE] + EDITED_PAGE, True, "the edit of paris has the name")


run_scenario(run_test)
