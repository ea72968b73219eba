#!/usr/bin/python3
"""windows-11 (W13, W15): three computers take turns at a database without locks. The first updates a page, the second reads it, and the first
loses its connection. The third then updates that page, and the second reads it again and updates another.

The file must have the last two writes, and no conflict copy. With --control the first computer closes the file.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, run_scenario

PAGE_BYTES, PATH = 4096, "costs.dbf"


def update_page(client, handle, index, letter):
    client.read(handle, index * PAGE_BYTES, PAGE_BYTES)
    client.write(handle, letter * PAGE_BYTES, index * PAGE_BYTES)


def run(server):
    server.connect(0).write_file(PATH, b"0" * 16 * PAGE_BYTES)
    first, second, third = (server.connect(0) for _ in range(3))
    first_handle, second_handle = first.open(PATH, READ_WRITE), second.open(PATH, READ_WRITE)
    update_page(first, first_handle, 1, b"A")
    second.read(second_handle, PAGE_BYTES, PAGE_BYTES)
    if IS_CONTROL:
        first.close(first_handle)
    first.disconnect()
    time.sleep(2)
    third_handle = third.open(PATH, READ_WRITE)
    update_page(third, third_handle, 1, b"C")
    check_equal(second.read(second_handle, PAGE_BYTES, 1), b"C", "the second computer reads the third's write")
    update_page(second, second_handle, 2, b"B")
    second.close(second_handle)
    third.close(third_handle)
    tree = server.wait_for_convergence()
    check(tree[PATH][PAGE_BYTES:3 * PAGE_BYTES] == b"C" * PAGE_BYTES + b"B" * PAGE_BYTES, f"{PATH} has both closed writes")
    check_equal(sorted(tree), [PATH], "there is no conflict copy")


run_scenario(run, "--sites", "1", "--no-delay")
