#!/usr/bin/python3
"""A delete is acknowledged while another client has the file open. After a kill of the gateway, the file must stay deleted.

--control closes the other handle before the kill.
"""
from client_harness import *


def run(server):
    owner, previewer = server.connect(0), server.connect(0)
    owner.write_file("plan.dwg", make_content("version 1"))
    handle = previewer.open("plan.dwg")
    owner.delete("plan.dwg")
    if IS_CONTROL:
        previewer.close(handle)
    time.sleep(3)
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    check_equal(list(server.wait_for_convergence()), [], "the deleted file is gone")


run_scenario(run, "--sites", "2")
