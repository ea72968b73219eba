#!/usr/bin/python3
"""saves7-6: Alice creates a table and keeps it open without a flush. Bob and then Carol read its header, append a row over
the end marker, update the header and close. A conflict copy appears (C36, S30).

--control: Alice closes the table first.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, make_content, run_scenario

PATH, SIZE_BYTES, ROW_BYTES = "rooms.dbf", 32768, 100


def run_test(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    alice_handle = alice.open(PATH, READ_WRITE, OPEN_IF)
    alice.write(alice_handle, make_content("table", SIZE_BYTES))
    if IS_CONTROL:
        alice.close(alice_handle)
    for index, client in enumerate((bob, carol)):
        handle = client.open(PATH, READ_WRITE)
        client.read(handle, 0, 32)
        client.write(handle, make_content(f"row {index}", ROW_BYTES) + b"\x1a", SIZE_BYTES + index * ROW_BYTES - 1)
        client.write(handle, b"%8d" % index)
        client.close(handle)
    if not IS_CONTROL:
        alice.close(alice_handle)
    tree = server.wait_for_convergence()
    check_equal(list(tree), [PATH], "the file has no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
