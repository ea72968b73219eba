#!/usr/bin/python3
"""Two steps that change no bytes displace another office's save, or undo its delete.

--control makes one write of the same bytes in every case.
"""
from conflict_harness import *

BASE = make_content("base")


def write_once(client, path):
    client.write_file(path, BASE)


def write_twice(client, path):
    write_once(client, path)
    write_once(client, path)


def write_and_set_time(client, path):
    write_once(client, path)
    client.set_attributes(path, 0, 130000000000000000)


def write_and_tag(client, path):
    write_once(client, path)
    client.write_file(path + ":comment", b"checked")


def rename_and_undo(client, path):
    client.rename(path, path + ".tmp")
    client.rename(path + ".tmp", path)


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    steps = (write_twice, write_and_set_time, write_and_tag, rename_and_undo)
    cases = [(f"cases/{step.__name__} and {change}", step, change) for step in steps for change in ("save", "delete")]
    alice.make_directory("cases")
    for directory, *_ in cases:
        alice.make_directory(directory)
        alice.write_file(f"{directory}/plan.dwg", BASE)
    cluster.wait_for_convergence("cases")
    bob.read_labels("cases")
    cluster.apply_fault("partition", 1)
    for directory, step, change in cases:
        path = f"{directory}/plan.dwg"
        alice.save_file(path, "alice") if change == "save" else alice.delete(path)
        (write_once if IS_CONTROL else step)(bob, path)
    require(cluster.drain_site(0), "site index 0 drains")
    cluster.apply_fault("heal", 1)
    cluster.wait_for_convergence("cases")
    for directory, _, change in cases:
        labels = alice.read_labels(directory)
        check(labels.get("plan.dwg") == ("alice" if change == "save" else None), f"{directory}: the {change} stands", labels)


run_scenario(run_cases, "--sites", "2")
