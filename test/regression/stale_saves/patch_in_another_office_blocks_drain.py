#!/usr/bin/python3
"""handles5-2 (B3): a traveller's stale patch of her own save blocks `drain` and the office's fetching reviews for 10 minutes.

In Paris ana saves one file and loads another. Bob edits both. Ana patches both in London. `drain` must end there, and her
document of the second file must become a file. With --control she has only loaded both files.
"""
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, wait_until

SAVED_PATH, LOADED_PATH, SIZE = "saved.dwg", "loaded.dwg", 200_000


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob, viewer = paris.connect("ana"), paris.connect("bob"), london.connect("mallory")
    documents = {path: make_content(path, SIZE) for path in (SAVED_PATH, LOADED_PATH)}
    (bob if IS_CONTROL else ana).write_file(SAVED_PATH, documents[SAVED_PATH])
    bob.write_file(LOADED_PATH, documents[LOADED_PATH])
    drain_gateway(paris)
    for path in documents if IS_CONTROL else [LOADED_PATH]:
        ana.read_file(path)
    for path in documents:
        edited = bob.read_file(path)[:100_000] + make_content("edit of " + path, 100_000)
        bob.write_file(path, edited)
        drain_gateway(paris)
        require(wait_until(lambda path=path, edited=edited: viewer.read_file(path) == edited), "london has the save of bob")
    time.sleep(12)
    ana.reconnect(london.smb_port)
    ana.list_directory()
    time.sleep(3)
    patch = make_content("patch", 512)
    for path in documents:
        ana.with_handle(path, lambda handle: ana.write(handle, patch, 150_000), access=READ_WRITE)
        time.sleep(2)
    result = london.run_command("drain", "--timeout", "25s")
    check(result.returncode == 0, "drain ends within 25 s", result.stdout + (result.stderr or ""))
    expected = documents[LOADED_PATH][:150_000] + patch + documents[LOADED_PATH][150_512:]
    check(wait_until(lambda: expected in viewer.read_tree().values(), 5, 1), "her document of the second file is a file", list(viewer.list_directory()))


run_scenario(run_test)
