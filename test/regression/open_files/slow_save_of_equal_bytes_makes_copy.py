#!/usr/bin/python3
"""handles3-2: two sites that create one name with equal bytes must get no conflict copy (C7).

site01 keeps its handle open for 22 s, as in a slow copy. --control closes it after 5 s.
"""
import time

from client_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

PATH = "survey.e57"


def run_test(server):
    first, second = server.connect_all()
    handle = first.open(PATH, READ_WRITE, CREATE)
    first.write(handle, make_content("survey"))
    second.write_file(PATH, make_content("survey"))
    time.sleep(5 if IS_CONTROL else 22)
    first.close(handle)
    check_equal(sorted(server.wait_for_convergence()), [PATH], "the names")


run_scenario(run_test, "--sites", "2")
