#!/usr/bin/python3
"""saves11-7: a stale patch in place of a colleague's shorter version must not leave a mix under the name.

--control makes his version longer.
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
    documents = patch + document[len(patch):], remote_document
    require(wait_until(lambda: set(documents) <= set(viewer.read_tree().values()), 20, 1), "both documents are files")
    check(wait_until(lambda: viewer.read_file(PATH) in documents, 5, 1), "the name has the document of ana or of bob", list(viewer.list_directory()))


run_scenario(run_test)
