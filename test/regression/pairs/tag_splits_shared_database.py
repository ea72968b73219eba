#!/usr/bin/python3
"""Another office tags a database that is open. Two users of one office then have separate working copies.

Each transaction takes an exclusive byte-range lock, reads the row count, writes one row and the count, and flushes.
--control leaves out the tag.
"""
from conflict_harness import *

PATH, ROW_SIZE, TRANSACTION_COUNT = "data/register.accdb", 16, 5
LOCK_EXCLUSIVE, UNLOCK = 2, 4


def send_lock(client, handle, flags):
    client.send_request(10, struct.pack("<HHI", 48, 1, 0) + handle + struct.pack("<QQII", 1 << 30, 1, flags, 0))


def parse_rows(content):
    row_count = struct.unpack_from("<I", content)[0]
    return [content[ROW_SIZE * number:ROW_SIZE * (number + 1)].decode().strip() for number in range(1, row_count + 1)]


def insert_row(client, handle, row):
    send_lock(client, handle, LOCK_EXCLUSIVE)
    row_count = len(parse_rows(client.read(handle))) + 1
    client.write(handle, row.ljust(ROW_SIZE).encode(), ROW_SIZE * row_count)
    client.write(handle, struct.pack("<I", row_count))
    client.flush(handle)
    send_lock(client, handle, UNLOCK)


def run_case(cluster):
    alice, bob, dave = cluster.connect(0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    bob.make_directory("data")
    bob.write_file(PATH, bytes(32768))
    cluster.wait_for_convergence("data")
    handles = {bob: bob.open(PATH, READ_WRITE)}
    bob.read(handles[bob])
    if not IS_CONTROL:
        alice.write_file(PATH + ":com.apple.metadata_kMDItemUserTags", b"Red")
    cluster.wait_for_convergence("data")
    handles[dave] = dave.open(PATH, READ_WRITE)
    expected_rows = []
    for number in range(TRANSACTION_COUNT):
        for client, handle in handles.items():
            expected_rows.append(f"{client.user} {number}")
            insert_row(client, handle, expected_rows[-1])
            time.sleep(0.3)
    for client, handle in handles.items():
        client.close(handle)
    names = list(cluster.wait_for_convergence("data"))
    rows = parse_rows(alice.read_file(PATH))
    check(rows == expected_rows, f"the database has all {len(expected_rows)} committed rows", rows)
    check(names == ["register.accdb"], "there is no conflict copy", names)


run_scenario(run_case, "--sites", "2")
