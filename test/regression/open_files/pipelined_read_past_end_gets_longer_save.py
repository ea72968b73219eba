#!/usr/bin/python3
"""handles4-10 (B7): a reader that holds a lock has read the first of two blocks. A colleague that locks rewrites the file with four.

The reader sends three more READs at once. It must get the end of its version, and nothing beyond. With --control the save has two blocks.
"""
import struct

from client_harness import IS_CONTROL, READ_WRITE, check_equal, run_scenario

PATH, BLOCK_BYTES, SHARED_LOCK = "plan.dwg", 65536, 0x11


def run_test(server):
    reader, colleague = server.connect(0), server.connect(0)
    colleague.write_file(PATH, b"0" * 2 * BLOCK_BYTES)
    handle = reader.open(PATH)
    reader.lock_range(handle, 1 << 30, 1, SHARED_LOCK)
    reader.read(handle, 0, BLOCK_BYTES)
    writer = colleague.open(PATH, READ_WRITE)
    colleague.lock_range(writer, 2 << 30, 1)
    colleague.write(writer, b"A" * (2 if IS_CONTROL else 4) * BLOCK_BYTES)
    colleague.close(writer)
    requests = (struct.pack("<HBBIQ", 49, 80, 0, BLOCK_BYTES, index * BLOCK_BYTES) + handle + bytes(17) for index in (1, 2, 3))
    responses = [reply.get(timeout=60) for reply in [reader.start_request(8, request) for request in requests]]
    check_equal("".join("?" if status else chr(body[16]) for status, body in responses), "0??", "first bytes of the remaining blocks")


run_scenario(run_test, "--sites", "1", "--no-delay")
