#!/usr/bin/python3
"""saves9-8: two users take turns at a table of fixed-length records. The first has loaded the table once, and the second then changes records 20 and 70.

The first user reads the current record 20 through a read-only handle. It then opens the table for writing, reads its unchanged header and
updates record 20. The table is expected to keep record 70, as on Samba. --control reads record 20 through the writable handle.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

RECORD_BYTES = 500


def run_case(server, directory, colleague_site_index):
    user, colleague, path = server.connect(0), server.connect(colleague_site_index), f"{directory}/rooms.dbf"
    user.make_directory(directory)
    server.connect(0).write_file(path, make_content("table", 100 * RECORD_BYTES))
    user.read_file(path)
    server.wait_for_convergence()
    handle = colleague.open(path, READ_WRITE)
    colleague.read(handle)
    for record_index in 20, 70:
        colleague.write(handle, b"booking %d of the colleague" % record_index, record_index * RECORD_BYTES)
    colleague.close(handle)
    server.wait_for_convergence()
    record = user.with_handle(path, lambda reader: user.read(reader, 20 * RECORD_BYTES, RECORD_BYTES))
    handle = user.open(path, READ_WRITE)
    user.read(handle, 0, 32)
    if IS_CONTROL:
        user.read(handle, 20 * RECORD_BYTES, RECORD_BYTES)
    user.write(handle, record.replace(b"booking", b"cleared"), 20 * RECORD_BYTES)
    user.close(handle)
    tree = server.wait_for_convergence(directory)
    check(b"booking 70 of the colleague" in tree["rooms.dbf"], f"{directory}: rooms.dbf has record 70", list(tree))


def run_test(server):
    run_case(server, "one-office", 0)
    run_case(server, "two-offices", 1)


run_scenario(run_test, "--sites", "2", "--no-delay")
