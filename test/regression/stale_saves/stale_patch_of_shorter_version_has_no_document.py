#!/usr/bin/python3
"""saves11-7 (B3): no file has the document of a stale editor that patches in place, if the colleague's version is shorter.

The name has bob's version with her patch. --control makes his version longer.
"""
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, SIZE = "model.dwg", 200_000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), paris.connect("bob"), london.connect("mallory")
    document, remote_document = make_content("original", SIZE), make_content("remote", SIZE + (100 if IS_CONTROL else -100))
    bob.write_file(PATH, document)
    require(wait_until(lambda: ana.read_file(PATH) == document), "ana loads the original")
    bob.write_file(PATH, remote_document)
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has the remote save")
    time.sleep(3)
    patch = make_content("patch", 512)
    ana.with_handle(PATH, lambda handle: ana.write(handle, patch, 0), access=READ_WRITE)
    drain_gateway(london)
    has_document = wait_until(lambda: patch + document[len(patch):] in bob.read_tree().values(), 15, 1)
    check(has_document, "the document of ana is a file", (list(bob.list_directory()), paris.run_command("conflicts").stdout))
    check(remote_document in bob.read_tree().values(), "the document of bob is a file")


run_scenario(run_test)
