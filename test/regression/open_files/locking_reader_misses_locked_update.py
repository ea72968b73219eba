#!/usr/bin/python3
"""handles4-4 (B8): a read-only handle that locks has read record 0. A colleague updates both records under a lock, flushes and closes.

The reader must then get the new record 1 (docs/smb.md, rule 7). --control makes it read record 0 again first.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

SHARED_LOCK = 0x11


def run_test(server):
    reader, colleague = server.connect(0), server.connect(0)
    path = "records.dat"
    colleague.write_file(path, b"00000000")
    handle = reader.open(path)
    reader.lock_range(handle, 0, 4, SHARED_LOCK)
    reader.read(handle, 0, 4)
    reader.unlock_range(handle, 0, 4)
    writer = colleague.open(path, READ_WRITE)
    colleague.read(writer)
    colleague.write(writer, b"00010001")  # This update precedes the writer's first lock.
    colleague.flush(writer)
    for value in range(2, 5):
        colleague.lock_range(writer, 4, 4)
        colleague.read(writer, 4, 4)
        colleague.write(writer, b"%04d" % value, 4)
        colleague.flush(writer)
        colleague.unlock_range(writer, 4, 4)
    colleague.close(writer)
    reader.lock_range(handle, 0, 8, SHARED_LOCK)
    if IS_CONTROL:
        reader.read(handle, 0, 4)
    check_equal(reader.read(handle, 4, 4), b"0004", "a read under a new lock has the last locked update")


run_scenario(run_test, "--sites", "1", "--no-delay")
