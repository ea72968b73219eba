#!/usr/bin/python3
"""A user deletes a file that her own viewer has open, so the delete is pending. Another office renames the file. A colleague
saves a new file under the free name, through a temporary file. When the viewer closes, the new file must stay.

--control closes the viewer before the colleague's save.
"""
from client_harness import *


def run(server):
    user, colleague, remote = server.connect(0), server.connect(0), server.connect(1)
    user.write_file("plan.dwg", make_content("old drawing"))
    require(wait_until(lambda: remote.read_file("plan.dwg")), "the file reaches site02")
    viewer_handle = user.open("plan.dwg")
    user.delete("plan.dwg")
    get_status(remote.rename, "plan.dwg", "superseded.dwg")
    require(wait_until(lambda: not colleague.exists("plan.dwg")), "the name is free at site01")
    if IS_CONTROL:
        user.close(viewer_handle)
    colleague.write_file("save1.tmp", make_content("new drawing"))
    colleague.rename("save1.tmp", "plan.dwg")
    require(wait_until(lambda: get_label(remote.read_file("plan.dwg")) == "new drawing"), "the new file reaches site02")
    if not IS_CONTROL:
        user.close(viewer_handle)
    labels = get_labels(server.wait_for_convergence())
    check(labels.get("plan.dwg") == "new drawing", "the colleague's save, which nobody deleted, exists", labels)


run_scenario(run, "--sites", "2")
