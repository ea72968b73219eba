#!/usr/bin/python3
"""A client that is not recognized as Linux sends that kernel's requests for open(O_TRUNC): CREATE, FLUSH and SET_INFO. Its connection
ends before the third, and the file is empty at every site (C5). The script stands in for such a kernel, since Linux 6.1 is recognized.

--control disconnects after the SET_INFO.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_labels, make_content, run_scenario


def run(server):
    client = server.connect(0)
    client.write_file("plan.dwg", make_content("previous"))
    handle = client.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    client.flush(handle)
    if IS_CONTROL:
        client.set_size(handle, 0)
    client.disconnect()
    time.sleep(5)
    check_equal(get_labels(server.wait_for_convergence()), {"plan.dwg": "previous"}, "the file keeps its last version")


run_scenario(run, "--sites", "2", "--no-delay")
