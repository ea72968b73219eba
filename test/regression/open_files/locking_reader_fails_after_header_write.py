#!/usr/bin/python3
"""saves9-3: a read-only handle reads a database under shared locks. Each writer sets its own header byte at open, and then updates under locks.

Every locked read is expected to succeed and to return the last update, as on Samba. --control locks before the header write.
"""
from client_harness import IS_CONTROL, READ_WRITE, SMBError, check_equal, run_scenario

LOCK_OFFSET, RECORD_OFFSET, SHARED_LOCK = 1 << 30, 4096, 0x11


def open_writer(client, user_index):
    handle = client.open("rooms.mdb", READ_WRITE)
    if IS_CONTROL:
        client.lock_range(handle, LOCK_OFFSET + 1 + user_index, 1)
    client.read(handle, 0, 512)
    client.write(handle, b"\1", 10 + user_index)
    return handle


def update_record(client, handle, content):
    client.lock_range(handle, LOCK_OFFSET, 1)
    client.read(handle)
    client.write(handle, content, RECORD_OFFSET)
    client.unlock_range(handle, LOCK_OFFSET, 1)


def read_record(client, handle):
    try:
        client.lock_range(handle, LOCK_OFFSET, 1, SHARED_LOCK)
        content = client.read(handle, RECORD_OFFSET, 2)
        client.unlock_range(handle, LOCK_OFFSET, 1)
        return content
    except SMBError as error:
        return error.name


def run_test(server):
    first, second, reader = (server.connect(0) for _ in range(3))
    first.write_file("rooms.mdb", bytes(8192))
    update_record(first, open_writer(first, 0), b"v1")
    read_handle = reader.open("rooms.mdb")
    check_equal(read_record(reader, read_handle), b"v1", "the record after the first writer's update")
    second_handle = open_writer(second, 1)
    for content in b"v2", b"v3":
        update_record(second, second_handle, content)
        check_equal(read_record(reader, read_handle), content, "the record after the second writer's update")


run_scenario(run_test, "--sites", "1", "--no-delay")
