#!/usr/bin/python3
"""A viewer holds a file with FILE_SHARE_READ, and another office renames it. A CREATE of the old name must succeed or change nothing.

--control closes the viewer's handle before the CREATE.
"""
from client_harness import *


def run(server):
    viewer, editor, remote = server.connect(0), server.connect(0), server.connect(1)
    editor.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: remote.read_file("plan.dwg")), "the file reaches site02")
    handle = viewer.open("plan.dwg", sharing=5 if USE_SAMBA else 1)
    remote.rename("plan.dwg", "plan-old.dwg")
    require(wait_until(lambda: not editor.exists("plan.dwg")), "the rename reaches site01")
    if IS_CONTROL:
        viewer.close(handle)
    status = get_status(editor.write_file, "plan.dwg", make_content("version 2"))
    expected = {"plan-old.dwg": "version 1"} | ({"plan.dwg": "version 2"} if status == "STATUS_SUCCESS" else {})
    check_equal(get_labels(server.wait_for_convergence()), expected, f"files at both sites after a CREATE with {status}")


run_scenario(run, "--sites", "2")
