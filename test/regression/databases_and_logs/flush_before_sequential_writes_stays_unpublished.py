#!/usr/bin/python3
"""saves9-9 (B5): a program fills the records of a preallocated file in order. It flushes the first record, and then writes one record each second.

docs/consistency.md promises a version within 20 s of a flush that unflushed writes follow, so the other office is expected to read
record 0 within 60 s. --control starts at record 1.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario

RECORD_BYTES, TIMEOUT_SECONDS = 512, 60


def run_test(server):
    writer, remote = server.connect_all()
    writer.write_file("survey.dat", bytes(1000 * RECORD_BYTES))
    server.wait_for_convergence()
    handle, is_visible = writer.open("survey.dat", READ_WRITE), False
    for record_index in range(int(IS_CONTROL), TIMEOUT_SECONDS):
        writer.write(handle, b"R" * RECORD_BYTES, record_index * RECORD_BYTES)
        time.sleep(1)
        if is_visible := b"R" in remote.read_file("survey.dat"):
            break
        if record_index == int(IS_CONTROL):
            writer.flush(handle)
    check(is_visible, f"the other office reads a flushed record within {TIMEOUT_SECONDS} s", f"record_index={record_index}")


run_scenario(run_test, "--sites", "2", "--no-delay")
