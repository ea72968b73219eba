#!/usr/bin/python3
"""saves11-6 (B13, C8, C13): a stale editor's next patch silently discards a named stream that a colleague wrote to her conflict copy.

Ana's loaded version is not cached, so her first increment gets a copy in a review. Bob writes a stream to that copy, and she
saves a second increment. --control leaves out the second increment.
"""
import pathlib
import shutil
import time

from pairlib import IS_CONTROL, READ_WRITE, check, drain_gateway, make_content, require, run_scenario, try_read, wait_until

PATH, COMMENT = "report.pdf", b"the comment of bob"


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    document, remote_document = bytearray(make_content("original", 60000)), make_content("remote", 90000)

    def save_increment(label):
        increment = make_content(label, 2000)
        ana.with_handle(PATH, lambda handle: ana.write(handle, increment, len(document)), access=READ_WRITE)
        document.extend(increment)
        drain_gateway(london)
        name = wait_until(lambda: next((name for name, content in bob.read_tree().items() if content == document), None), 30, 1)
        require(name, f"the document of ana with {label} is a file")
        return name

    bob.write_file(PATH, bytes(document))
    require(wait_until(lambda: ana.read_file(PATH) == document), "ana loads the original")
    time.sleep(6)
    london.stop()
    for path in pathlib.Path(london.state_directory).glob("cache*"):
        shutil.rmtree(path)
    bob.write_file(PATH, remote_document)
    drain_gateway(paris)
    london.start()
    london.wait_for_share()
    ana.reconnect()
    viewer = london.connect("mallory")
    require(wait_until(lambda: viewer.read_file(PATH) == remote_document), "london has the remote save")
    viewer.read(viewer.open(PATH))  # An open file keeps the mix, so the document becomes a copy.
    stream_path = save_increment("increment 1") + ":comment"
    bob.write_file(stream_path, COMMENT)
    require(wait_until(lambda: viewer.read_file(stream_path) == COMMENT), "london has the stream")
    if not IS_CONTROL:
        save_increment("increment 2")
    paris.log_command("conflicts")
    names = list(bob.list_directory())
    check(any(try_read(bob, name + ":comment") == COMMENT for name in names), "the stream of bob is in a file", names)


run_scenario(run_test)
