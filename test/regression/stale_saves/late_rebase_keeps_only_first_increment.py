#!/usr/bin/python3
"""late3-3 (B3): a stale editor whose loaded version is no longer cached saves three increments. Its last document must be a file.

--patch writes inside the loaded size instead. --control keeps the cache.
"""
import pathlib
import shutil
import sys
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATH, INCREMENT_SIZE = "report.pdf", 2000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    document, remote_document = bytearray(make_content("original", 60000)), make_content("remote", 90000)
    bob.write_file(PATH, bytes(document))
    require(wait_until(lambda: ana.read_file(PATH) == document), "ana loads the original")
    time.sleep(6)
    london.stop()
    for path in [] if IS_CONTROL else pathlib.Path(london.state_directory).glob("cache*"):
        shutil.rmtree(path)
    bob.write_file(PATH, remote_document)
    drain_gateway(paris)
    london.start()
    london.wait_for_share()
    ana.reconnect()
    viewer = london.connect("bob")
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has the remote save")
    for index in range(3):
        offset = 1000 + index * INCREMENT_SIZE if "--patch" in sys.argv else len(document)
        document[offset:offset + INCREMENT_SIZE] = increment = make_content(f"increment {index}", INCREMENT_SIZE)
        handle = ana.open(PATH, READ_WRITE)
        ana.write(handle, increment, offset)
        ana.close(handle)
        time.sleep(2)
    has_document = wait_until(lambda: bytes(document) in bob.read_tree().values(), 30, 1)
    check(has_document, "the last document of ana is a file", {name: len(content) for name, content in bob.read_tree().items()})


run_scenario(run_test)
