#!/usr/bin/python3
"""A stale editor rewrites every byte of a file in place, and flushes on the way. The colleague's version gets no copy.

--control makes the same writes at the same times, without FLUSH.
"""
from conflict_harness import *

SIZE, BLOCK_SIZE = 16 * 65536, 65536
CONTENT = make_content("bob", SIZE)


def write_header_then_body(client, handle):
    client.write(handle, CONTENT[:4096])
    if not IS_CONTROL:
        client.flush(handle)
    time.sleep(3)
    client.write(handle, CONTENT[4096:], 4096)


def write_blocks_for_10_seconds(client, handle):
    for offset in range(0, SIZE, BLOCK_SIZE):
        client.write(handle, CONTENT[offset:offset + BLOCK_SIZE], offset)
        if not IS_CONTROL:
            client.flush(handle)
        time.sleep(0.6)


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for write_content in (write_header_then_body, write_blocks_for_10_seconds):
        case = write_content.__name__
        path = f"{case}/model.dat"
        alice.make_directory(case)
        alice.write_file(path, make_content("base", SIZE))
        cluster.wait_for_convergence(case)
        require(bob.read_label(path) == "base", "bob loads the base version")
        alice.save_file(path, "alice", SIZE)
        require(cluster.wait_for_convergence(case) == {"model.dat": "alice"}, "alice's save reaches both sites")
        bob.call_with_handle(path, lambda handle: write_content(bob, handle), access=READ_WRITE, sharing=1)
        labels = cluster.wait_for_convergence(case)
        if not check({"alice", "bob"} <= set(labels.values()), f"{case}: both edits have a name", labels):
            cluster.print_versions(path)


run_scenario(run_cases, "--sites", "2")
