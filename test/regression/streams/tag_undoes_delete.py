#!/usr/bin/python3
"""A file is deleted while a previewer has it open. Another office tags it before the previewer closes it.

--control leaves the tag out.
"""
from client_harness import *


def run(server):
    previewer, owner, remote = server.connect(0), server.connect(0), server.connect(1)
    owner.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: remote.exists("plan.dwg")), "the file reaches site02")
    handle = previewer.open("plan.dwg")
    owner.delete("plan.dwg")
    print("open after the delete:", get_status(owner.read_file, "plan.dwg"))
    if not IS_CONTROL and get_status(remote.get_metadata, "plan.dwg") == "STATUS_SUCCESS":
        remote.write_file("plan.dwg:tag", b"red")
    server.drain(1)
    time.sleep(5)
    previewer.close(handle)
    copies = [] if IS_CONTROL else ["plan (conflict site02).dwg"]
    check_equal(list(server.wait_for_convergence()), copies, "the deleted file is gone at both sites")
    for name in copies:
        check_equal(owner.read_file(f"{name}:tag"), b"red", "the tag of the conflict copy")


run_scenario(run, "--sites", "2")
