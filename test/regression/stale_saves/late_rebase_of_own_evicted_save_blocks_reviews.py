#!/usr/bin/python3
"""saves11-8 (B3): a stale patch of the editor's own evicted save gets no document, and holds up drain and other files' reviews for 10 minutes.

Ana has saved own.pdf herself and has only loaded other.pdf. London loses its cache, and bob saves both files. She adds an
increment to each. --control has bob write the first version of own.pdf too.
"""
import pathlib
import shutil
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

PATHS, SIZE = ("own.pdf", "other.pdf"), 60000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    increment = make_content("increment", 2000)
    for path in PATHS:
        if path == "own.pdf" and not IS_CONTROL:
            ana.write_file(path, make_content(path, SIZE))
        else:
            bob.write_file(path, make_content(path, SIZE))
            require(wait_until(lambda: ana.read_file(path)), f"ana loads {path}")
        require(wait_until(lambda: bob.read_file(path)), f"bob loads {path}")
    time.sleep(6)
    london.stop()
    for directory in pathlib.Path(london.state_directory).glob("cache*"):
        shutil.rmtree(directory)
    for path in PATHS:
        bob.write_file(path, make_content(f"remote {path}", 90000))
    drain_gateway(paris)
    london.start()
    london.wait_for_share()
    ana.reconnect()
    viewer = london.connect("mallory")
    for path in PATHS:
        require(wait_until(lambda: viewer.read_file(path) == make_content(f"remote {path}", 90000)), f"london has the remote save of {path}")
        ana.with_handle(path, lambda handle: ana.write(handle, increment, SIZE), access=READ_WRITE)
    check(london.log_command("drain", "--timeout", "60s").returncode == 0, "drain ends within 60 s")
    for path in PATHS:
        has_document = wait_until(lambda: make_content(path, SIZE) + increment in bob.read_tree().values(), 5, 1)
        check(has_document, f"the document of ana for {path} is a file", list(bob.list_directory()))


run_scenario(run_test)
