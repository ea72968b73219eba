#!/usr/bin/python3
"""Two users of one office update a database under a byte-range lock. Between their opens, another office tags the file.

Each transaction locks, increments a counter, writes its own record, flushes and unlocks. --control leaves the tag out.
"""
from client_harness import *

TRANSACTION_COUNT, PAGE_BYTES = 6, 4096


def run(server):
    first, second, remote = server.connect(0), server.connect(0), server.connect(1)
    first.write_file("rooms.accdb", bytes(16 * PAGE_BYTES))
    require(wait_until(lambda: remote.exists("rooms.accdb")), "the file reaches site02")
    first_handle = first.open("rooms.accdb", READ_WRITE)
    first.read(first_handle)
    if not IS_CONTROL:
        remote.write_file("rooms.accdb:tag", b"red")
        require(wait_until(lambda: second.exists("rooms.accdb:tag")), "the tag reaches site01")
    time.sleep(2)
    users, counters = [(first, first_handle), (second, second.open("rooms.accdb", READ_WRITE))], []
    for index in range(TRANSACTION_COUNT):
        client, handle = users[index % 2]
        client.lock_range(handle, 0, 1)
        counters.append(client.read(handle, 0, 1)[0])
        client.write(handle, bytes([counters[-1] + 1]))
        client.write(handle, b"R", PAGE_BYTES * (index + 1))
        client.flush(handle)
        client.unlock_range(handle, 0, 1)
        time.sleep(0.5)
    for client, handle in users:
        client.close(handle)
    check_equal(counters, list(range(TRANSACTION_COUNT)), "each transaction reads the counter that the previous one flushed")
    records = {name: [index for index in range(TRANSACTION_COUNT) if content[PAGE_BYTES * (index + 1)]] for name, content in server.wait_for_convergence().items()}
    check_equal(records, {"rooms.accdb": list(range(TRANSACTION_COUNT))}, "one file has all records")


run_scenario(run, "--sites", "2")
