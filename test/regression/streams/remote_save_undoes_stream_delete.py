#!/usr/bin/python3
"""A named stream is open with DELETE_ON_CLOSE while another office updates the file's data in place. The CLOSE succeeds, so the
stream must be gone (S3, C20).

--control leaves the update out.
"""
from client_harness import DELETE, DELETE_ON_CLOSE, IS_CONTROL, READ_WRITE, check, require, run_scenario, wait_until


def run_test(server):
    user, colleague = server.connect_all()
    user.write_file("plan.dwg", b"version 1")
    user.write_file("plan.dwg:notes", b"notes")
    server.wait_for_convergence()
    stream = user.open("plan.dwg:notes", DELETE, options=DELETE_ON_CLOSE)
    if not IS_CONTROL:
        colleague.with_handle("plan.dwg", lambda handle: colleague.write(handle, b"2", 8), access=READ_WRITE)
        require(wait_until(lambda: user.read_file("plan.dwg") == b"version 2"), "the update reaches site01")
    server.wait_for_convergence()
    user.close(stream)
    check(not user.exists("plan.dwg:notes"), "the stream is deleted")


run_scenario(run_test, "--sites", "2", "--no-delay")
