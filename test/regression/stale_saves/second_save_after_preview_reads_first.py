#!/usr/bin/python3
"""handles5-3 (B3): after a preview, a stale editor's second save in place is in no whole document if its handle reads first.

Ana loads a file, and bob saves it in Paris. A previewer on ana's computer reads his header. Her editor updates the header. In a
second save it reads that header back and updates a record. Her last document must be a file. --control leaves out the preview.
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
        handle = ana.open(PATH, READ_WRITE)
        if offset:
            require(ana.read(handle, 0, 512) == document[:512], "the editor reads its own header")
        ana.write(handle, patch, offset)
        ana.close(handle)
    drain_gateway(london)
    has_document = wait_until(lambda: bytes(document) in bob.read_tree().values(), 15, 1)
    check(has_document, "the last document of ana is a file", (list(bob.list_directory()), paris.run_command("conflicts").stdout))
    check(remote_document in bob.read_tree().values(), "the document of bob is a file")


run_scenario(run_test)
