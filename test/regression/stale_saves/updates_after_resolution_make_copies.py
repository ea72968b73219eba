#!/usr/bin/python3
"""late4-2 (C13): after one resolved conflict, every record update by a program that reads through another handle makes a new conflict copy.

Each update reads the current record first, and nobody else writes. --control reads the whole file once after the resolution.
"""
import json
import time

from pairlib import IS_CONTROL, READ_WRITE, check_equal, drain_gateway, make_content, require, run_scenario, wait_until

PATH, BLOCK_SIZE = "ledger.dat", 1024


def update_block(client, index, label):
    client.with_handle(PATH, lambda handle: client.read(handle, index * BLOCK_SIZE, BLOCK_SIZE))
    write_block(client, index, label)


def write_block(client, index, label):
    client.with_handle(PATH, lambda handle: client.write(handle, make_content(label, BLOCK_SIZE), index * BLOCK_SIZE), access=READ_WRITE)


def resolve_conflicts(site):
    drain_gateway(site)
    time.sleep(2)
    conflicts = json.loads(site.run_command("conflicts", "--json").stdout) or []
    for conflict in conflicts:
        site.log_command("conflicts", "resolve", conflict["id"], "--keep", "original")
    return len(conflicts)


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), paris.connect("bob"), london.connect("mallory")
    original = make_content("original", BLOCK_SIZE * 24)
    bob.write_file(PATH, original)
    require(wait_until(lambda: ana.read_file(PATH) == original), "ana loads the original")
    write_block(bob, 0, "bob's header")
    write_block(bob, 20, "bob's record")
    remote_document = bob.read_file(PATH)
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has bob's version")
    time.sleep(3)
    update_block(ana, 0, "ana's header")
    resolve_conflicts(london)
    if IS_CONTROL:
        ana.read_file(PATH)
    conflict_counts = []
    for index in range(7, 12):
        update_block(ana, index, f"ana's record {index}")
        conflict_counts.append(resolve_conflicts(london))
    check_equal(conflict_counts, [0] * 5, "the count of new conflicts after each update")


run_scenario(run_test)
