#!/usr/bin/python3
"""A read-only handle asks for a byte-range lock that a colleague holds, and is refused. The colleague then saves in place.

The handle has never held a lock, so it must read one version (B7, C8). --control asks for no lock.
"""
from client_harness import (
    IS_CONTROL,
    READ_WRITE,
    check_equal,
    get_status,
    require,
    run_scenario,
)

LOCK_OFFSET = 0x7FFFFFE0  # Beyond the data, as with the lock that marks a document as being edited.


def run(server):
    reader, editor = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", b"A" * 8192)
    edited = editor.open("plan.dwg", READ_WRITE)
    editor.lock_range(edited, LOCK_OFFSET, 1)
    handle = reader.open("plan.dwg")
    if not IS_CONTROL:
        require(get_status(reader.lock_range, handle, LOCK_OFFSET, 1) == "STATUS_LOCK_NOT_GRANTED", "the lock is refused")
    content = reader.read(handle, 0, 4096)
    editor.write(edited, b"B" * 8192)
    editor.close(edited)
    content += reader.read(handle, 4096)
    check_equal((content.count(b"A"), content.count(b"B")), (8192, 0), "the handle reads only bytes of version A")


run_scenario(run, "--sites", "2")
