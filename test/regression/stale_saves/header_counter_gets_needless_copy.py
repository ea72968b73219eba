#!/usr/bin/python3
"""saves8-2: Two offices increment a counter in a file's header in turn. Each reads it through a 4 KiB buffer, as stdio does,
and writes one byte. The counter is right, but the file gets a conflict copy (C36).

--control reads only the counter.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

PATH = "numbers.dat"


def run_test(server):
    ana, ben = server.connect_all()
    ana.write_file(PATH, b"\0" + make_content("records", 100000))
    server.wait_for_convergence()
    ben.read_file(PATH)
    for client in (ana, ben):
        handle = client.open(PATH, READ_WRITE)
        counter = client.read(handle, 0, 1 if IS_CONTROL else 4096)[0]
        client.write(handle, bytes([counter + 1]))
        client.close(handle)
        tree = server.wait_for_convergence()
    check_equal({name: content[0] for name, content in tree.items()}, {PATH: 2}, "the counter of every file")


run_scenario(run_test, "--sites", "2", "--no-delay")
