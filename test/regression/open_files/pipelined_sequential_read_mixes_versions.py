#!/usr/bin/python3
"""handles4-10 (B7): a reader that holds a lock has read the first block of a file. A colleague that locks rewrites it in place.

The reader then sends its READs in order, without waiting for each response. It must get one version. With --control it waits.
"""
import struct

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

BLOCK_BYTES, BLOCK_COUNT, SHARED_LOCK = 65536, 64, 0x11


def run_test(server):
    reader, colleague = server.connect(0), server.connect(0)
    for path in (f"plan{index}.dwg" for index in range(16)):
        colleague.write_file(path, b"0" * BLOCK_COUNT * BLOCK_BYTES)
        handle = reader.open(path)
        reader.lock_range(handle, 1 << 30, 1, SHARED_LOCK)
        reader.read(handle, 0, BLOCK_BYTES)
        writer = colleague.open(path, READ_WRITE)
        colleague.lock_range(writer, 2 << 30, 1)
        colleague.write(writer, b"A" * BLOCK_COUNT * BLOCK_BYTES)
        colleague.close(writer)
        requests = (struct.pack("<HBBIQ", 49, 80, 0, BLOCK_BYTES, index * BLOCK_BYTES) + handle + bytes(17) for index in range(1, BLOCK_COUNT))
        replies = (reader.start_request(8, request) for request in requests)
        responses = [reply.get(timeout=60) for reply in (replies if IS_CONTROL else list(replies))]
        check_equal("".join("?" if status else chr(body[16]) for status, body in responses), "0" * (BLOCK_COUNT - 1), f"first bytes of the blocks of {path}")


run_scenario(run_test, "--sites", "1", "--no-delay")
