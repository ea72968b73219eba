#!/usr/bin/python3
"""handles3-1: a named stream must survive if it is written after a hidden version has got its early conflict copy (B13, C13).

site01 keeps a new file open. site02 saves that name, and writes a stream 22 s later. --control writes the stream at once.
"""
import time

from client_harness import CREATE, IS_CONTROL, READ_WRITE, check, get_status, make_content, run_scenario

PATH = "plan.dwg"


def run_test(server):
    first, second = server.connect_all()
    handle = first.open(PATH, READ_WRITE, CREATE)
    first.write(handle, make_content("first"))
    second.write_file(PATH, make_content("second"))
    time.sleep(0 if IS_CONTROL else 22)
    second.write_file(PATH + ":review", b"approved")
    time.sleep(22 if IS_CONTROL else 5)
    first.close(handle)
    statuses = {name: get_status(second.read_file, name + ":review") for name in server.wait_for_convergence()}
    print(server.get_conflict_report())
    check("STATUS_SUCCESS" in statuses.values(), "a file has the stream", statuses)


run_scenario(run_test, "--sites", "2")
