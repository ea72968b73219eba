#!/usr/bin/python3
"""saves8-6: Ben has loaded an older version than Ana's. He updates each third of the file by an open, a read, a write, a flush and
a close. The file keeps her edit, but gets a conflict copy (C36).

--control: Ben loads her version first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, make_content, run_scenario

PATH, PART_BYTES = "table.dat", 21846


def run_test(server):
    (ana, ben), original = server.connect_all(), make_content("original", 65536)
    ana.write_file(PATH, original)
    server.wait_for_convergence()
    ben.read_file(PATH)
    ana.write_file(PATH, original[:-11] + b"edit of ana")
    server.wait_for_convergence()
    if IS_CONTROL:
        ben.read_file(PATH)
    for offset in range(0, len(original), PART_BYTES):
        handle = ben.open(PATH, READ_WRITE)
        ben.write(handle, b"edit of ben" + ben.read(handle, offset, PART_BYTES)[11:], offset)
        ben.flush(handle)
        ben.close(handle)
    tree = server.wait_for_convergence()
    check(b"edit of ana" in tree[PATH], "the file has the edit of ana")
    check_equal(list(tree), [PATH], "the file has no conflict copy")


run_scenario(run_test, "--sites", "2", "--no-delay")
