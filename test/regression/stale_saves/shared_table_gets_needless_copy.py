#!/usr/bin/python3
"""saves6-7: two devices of one office have a table open without locks. In turn, each reads the row count, raises it,
appends a row and flushes. The second has read the bytes that it replaces, but counts as a stale patch (C36, S30).

--control: the first closes before the second opens.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

PATH, HEADER_BYTES, ROW_BYTES, INITIAL_ROW_COUNT = "rooms.dbf", 32, 100, 1000


def run(server):
    def append_row(client):
        handle = client.open(PATH, READ_WRITE)
        row_count = int.from_bytes(client.read(handle, 0, HEADER_BYTES), "little")
        client.write(handle, (row_count + 1).to_bytes(HEADER_BYTES, "little"))
        client.write(handle, make_content(f"row {row_count}", ROW_BYTES), HEADER_BYTES + row_count * ROW_BYTES)
        client.flush(handle)
        return handle

    alice, bob = server.connect(0), server.connect(0)
    server.connect(0).write_file(PATH, INITIAL_ROW_COUNT.to_bytes(HEADER_BYTES, "little") + make_content("rows", INITIAL_ROW_COUNT * ROW_BYTES))
    first_handle = append_row(alice)
    if IS_CONTROL:
        alice.close(first_handle)
    bob.close(append_row(bob))
    if not IS_CONTROL:
        alice.close(first_handle)
    check_equal(list(server.wait_for_convergence()), [PATH], "file names")


run_scenario(run, "--sites", "1", "--no-delay")
