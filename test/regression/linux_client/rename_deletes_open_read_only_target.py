#!/usr/bin/python3
"""A colleague has a read-only file open, and `sed -i` on Linux renames a new version onto it. The save may fail, but the
document must still exist (S27).

--control leaves the read-only attribute out.
"""
from client_harness import IS_CONTROL, WRITE_ATTRIBUTES, check, run_scenario
from guest import run_guest

ATTRIBUTE_READ_ONLY = 1


def run_test(server):
    colleague = server.connect(0)
    colleague.write_file("plan.txt", b"version 1\n")
    if not IS_CONTROL:
        colleague.with_handle("plan.txt", lambda handle: colleague.set_basic_info(handle, attributes=ATTRIBUTE_READ_ONLY), access=WRITE_ATTRIBUTES)
    reader = colleague.open("plan.txt")
    run_guest(server, "sed -i s/1/2/ /first/plan.txt", extra_programs=["sed"])
    colleague.close(reader)
    tree = server.wait_for_convergence()
    check("plan.txt" in tree, "plan.txt exists", tree)


run_scenario(run_test, "--sites", "2", "--no-delay")
