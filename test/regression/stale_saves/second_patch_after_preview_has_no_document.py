#!/usr/bin/python3
"""saves11-4 (B3): after a preview of the header, no file has a stale editor's document once it has saved twice in place.

Ana loads a file, and bob saves it in Paris. A previewer on ana's computer reads the first 4 KiB of his version. Her editor then
updates the header, and in a second save a record. Her document and bob's must both be files. --control leaves out the preview.
"""
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, SIZE = "model.dwg", 200_000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), paris.connect("bob"), london.connect("mallory")
    document, remote_document = bytearray(make_content("original", SIZE)), make_content("remote", SIZE)
    bob.write_file(PATH, bytes(document))
    require(wait_until(lambda: ana.read_file(PATH) == document), "ana loads the original")
    bob.write_file(PATH, remote_document)
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has the remote save")
    time.sleep(3)
    if not IS_CONTROL:
        ana.with_handle(PATH, lambda handle: ana.read(handle, 0, 4096))
    for offset in 0, 150_000:
        document[offset:offset + 512] = patch = make_content(f"patch at {offset}", 512)
        ana.with_handle(PATH, lambda handle: ana.write(handle, patch, offset), access=READ_WRITE)
    drain_gateway(london)
    has_document = wait_until(lambda: bytes(document) in bob.read_tree().values(), 15, 1)
    check(has_document, "the last document of ana is a file", list(bob.list_directory()))
    check(remote_document in bob.read_tree().values(), "the document of bob is a file")


run_scenario(run_test)
