#!/usr/bin/python3
"""late4-1 (B3, B13): after a conflict is resolved for the original, a header patch silently reverts a colleague's record elsewhere in the file.

Ana's locked increment met bob's version, so the name has both. The administrator keeps that. Her next patch writes only the header.
--control omits the resolution, so bob's record is still in a conflict copy.
"""
import json
import struct
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, BLOCK_SIZE, BLOCK_COUNT, LOCK_COMMAND = "ledger.dat", 1024, 24, 10


def write_block(client, index, label, takes_lock=False):
    handle = client.open(PATH, READ_WRITE)
    if takes_lock:
        client.send_request(LOCK_COMMAND, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 1 << 30, 1, 0x12, 0))
    client.write(handle, make_content(label, BLOCK_SIZE), index * BLOCK_SIZE)
    client.close(handle)


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), paris.connect("bob"), london.connect("mallory")
    original, record = make_content("original", BLOCK_SIZE * BLOCK_COUNT), make_content("bob's record", BLOCK_SIZE)
    bob.write_file(PATH, original)
    require(wait_until(lambda: ana.read_file(PATH) == original), "ana loads the original")
    for index, label in (0, "bob's header"), (5, "bob's record"), (BLOCK_COUNT, "bob's increment"):
        write_block(bob, index, label)
    remote_document = bob.read_file(PATH)
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has bob's version")
    time.sleep(3)
    write_block(ana, BLOCK_COUNT, "ana's increment", takes_lock=True)
    drain_gateway(london)
    require(record in viewer.read_file(PATH), "the name has bob's record after ana's increment")
    for conflict in [] if IS_CONTROL else json.loads(london.run_command("conflicts", "--json").stdout):
        london.log_command("conflicts", "resolve", conflict["id"], "--keep", "original")
    require(IS_CONTROL or len(viewer.list_directory()) == 1, "the resolution removes the copies")
    write_block(ana, 0, "ana's header")
    drain_gateway(london)
    time.sleep(5)
    reports = london.run_command("conflicts").stdout + london.run_command("conflicts", "--auxiliary").stdout
    check(any(record in content for content in viewer.read_tree().values()), "a file has bob's record", (list(viewer.list_directory()), reports))


run_scenario(run_test)
