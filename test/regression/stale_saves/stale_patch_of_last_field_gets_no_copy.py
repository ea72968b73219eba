#!/usr/bin/python3
"""saves8-3: Two offices load a file and patch its last field. Ana writes 50, and Ben then writes 150 without a read. His write
counts as an insertion into hers, and her edit gets no copy or report (B3, B13).

--control: Ben writes 300.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH = "order.dat"


def run_test(server):
    (ana, ben), prefix = server.connect_all(), make_content("records", 20000) + b"quantity="
    ana.write_file(PATH, prefix + b"25;")
    server.wait_for_convergence()
    ben.read_file(PATH)
    for client, field in ((ana, b"50;"), (ben, b"300;" if IS_CONTROL else b"150;")):
        handle = client.open(PATH, READ_WRITE)
        client.write(handle, field, len(prefix))
        client.close(handle)
        tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(prefix + b"50;" in tree.values(), "a file has the edit of ana", list(tree))


run_scenario(run_test, "--sites", "2", "--no-delay")
