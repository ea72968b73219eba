#!/usr/bin/python3
"""A stale editor saves a file by its 8.3 alternate name, in Word's style.

Both edits must have a name, and the long name must remain (B13, C28, S13, S27). --control uses the long name.
"""
import struct
import time

from client_harness import (
    IS_CONTROL,
    RECENT_ARRIVAL_SECONDS,
    check,
    get_label,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)

LONG_NAME = "Ground floor plan.dwg"


def query_alternate_name(client, handle):
    response = client.send_request(16, struct.pack("<HBBIHHIII", 41, 1, 21, 4096, 0, 0, 0, 0, 0) + handle + b"\0")
    return response[12:12 + struct.unpack_from("<I", response, 8)[0]].decode("utf-16le")


def run(server):
    author, editor = server.connect_all()
    author.write_file(LONG_NAME, make_content("base"))
    require(wait_until(lambda: editor.exists(LONG_NAME)), "the file reaches site02")
    path = LONG_NAME if IS_CONTROL else editor.with_handle(LONG_NAME, lambda handle: query_alternate_name(editor, handle))
    require(get_label(editor.read_file(path)) == "base", "the editor loads the base version")
    author.write_file(LONG_NAME, make_content("author"))
    server.drain(0)
    time.sleep(RECENT_ARRIVAL_SECONDS)
    editor.write_file("~WRD0001.tmp", make_content("editor"))
    editor.rename(path, "~WRL0002.tmp")
    editor.rename("~WRD0001.tmp", path)
    editor.delete("~WRL0002.tmp")
    labels = get_labels(server.wait_for_convergence())
    check({"author", "editor"} <= set(labels.values()), "both edits have a name", labels)
    check(LONG_NAME in labels, f"{LONG_NAME!r} still exists")


run_scenario(run, "--sites", "2")
