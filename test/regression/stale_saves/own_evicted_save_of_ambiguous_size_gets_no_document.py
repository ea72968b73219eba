#!/usr/bin/python3
"""saves11-8: a stale patch of the editor's own evicted save must get a document, also if two stored versions have that save's size.

Ana saves twice. London loses its cache, bob replaces the file, and she adds an increment. --control gives her two saves different sizes.
"""
import pathlib
import shutil
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, SIZE = "own.pdf", 60000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    document, remote_document, increment = make_content("second", SIZE), make_content("remote", 90000), make_content("increment", 2000)
    for content in make_content("first", SIZE - 100 if IS_CONTROL else SIZE), document:
        ana.write_file(PATH, content)
        drain_gateway(london)
    require(wait_until(lambda: bob.read_file(PATH) == document), "bob loads the second save")
    time.sleep(6)
    london.stop()
    for directory in pathlib.Path(london.state_directory).glob("cache*"):
        shutil.rmtree(directory)
    bob.write_file(PATH, remote_document)
    drain_gateway(paris)
    london.start()
    london.wait_for_share()
    ana.reconnect()
    viewer = london.connect("mallory")
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has the remote save")
    ana.with_handle(PATH, lambda handle: ana.write(handle, increment, SIZE), access=READ_WRITE)
    drain_gateway(london)
    check(wait_until(lambda: document + increment in bob.read_tree().values(), 8, 1), "the document of ana is a file", list(bob.list_directory()))


run_scenario(run_test)
