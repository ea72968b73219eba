#!/usr/bin/python3
"""restart2-6: two computers write different ranges of an empty file, and the first writes its own range again. There must be no conflict copy (W15).

--control leaves the second write of that range out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

PATH = "table.dat"


def run(server):
    first, second = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, b"")
    first_handle, second_handle = first.open(PATH, READ_WRITE), second.open(PATH, READ_WRITE)
    first.read(first_handle)
    second.read(second_handle)
    first.write(first_handle, (b"C" if IS_CONTROL else b"A") * 10, 10)
    second.write(second_handle, b"B" * 10, 20)
    if not IS_CONTROL:
        first.write(first_handle, b"C" * 10, 10)
    second.close(second_handle)
    first.close(first_handle)
    check_equal(server.wait_for_convergence(), {PATH: bytes(10) + b"C" * 10 + b"B" * 10}, "one file has both ranges")


run_scenario(run, "--sites", "2")
