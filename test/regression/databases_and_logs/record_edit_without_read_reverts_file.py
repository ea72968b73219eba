#!/usr/bin/python3
"""saves9-8: a user has loaded a table, and a colleague then changes records 20 and 70. The user reads the current record 20 through a
read-only handle, and updates it through another that reads nothing.

The table must keep record 70, as on Samba. --control reads record 20 through the writable handle.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario


def run(server):
    user, colleague, record_bytes = server.connect(0), server.connect(0), 500
    server.connect(0).write_file("rooms.dbf", make_content("table", 100 * record_bytes))
    user.read_file("rooms.dbf")
    handle = colleague.open("rooms.dbf", READ_WRITE)
    colleague.read(handle)
    for record_index in 20, 70:
        colleague.write(handle, b"booking %d of the colleague" % record_index, record_index * record_bytes)
    colleague.close(handle)
    record = user.with_handle("rooms.dbf", lambda reader: user.read(reader, 20 * record_bytes, record_bytes))
    handle = user.open("rooms.dbf", READ_WRITE)
    if IS_CONTROL:
        user.read(handle, 20 * record_bytes, record_bytes)
    user.write(handle, record.replace(b"booking", b"cleared"), 20 * record_bytes)
    user.close(handle)
    tree = server.wait_for_convergence()
    check(b"booking 70 of the colleague" in tree["rooms.dbf"], "rooms.dbf has record 70", list(tree))


run_scenario(run, "--sites", "1", "--no-delay")
