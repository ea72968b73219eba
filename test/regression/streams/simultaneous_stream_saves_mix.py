#!/usr/bin/python3
"""saves5-9: two devices of one office save one named stream in place at once, through handles that share write access.

If both saves succeed, the stream must be one of them (B7, C20). --control lets the first finish before the second starts.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario

PATH, PART_BYTES = "plan.dwg:notes", 3000


def run_test(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file("plan.dwg", b"data")
    alice.write_file(PATH, b"O" * 2 * PART_BYTES)
    handle = alice.open(PATH, READ_WRITE)
    alice.write(handle, b"A" * PART_BYTES)

    def finish_first_save():
        alice.write(handle, b"A" * PART_BYTES, PART_BYTES)
        alice.close(handle)

    if IS_CONTROL:
        finish_first_save()
    bob.with_handle(PATH, lambda second_handle: bob.write(second_handle, b"B" * 2 * PART_BYTES), access=READ_WRITE)
    if not IS_CONTROL:
        finish_first_save()
    server.drain(0)
    content = server.connect(0).read_file(PATH)
    check(content in (b"A" * 2 * PART_BYTES, b"B" * 2 * PART_BYTES), "the stream is one whole save", {"A": content.count(b"A"), "B": content.count(b"B")})


run_scenario(run_test, "--sites", "1", "--no-delay")
