#!/usr/bin/python3
"""Two computers of one office update records of a shared file. One write of the first hits a record that the second has locked.

The second, none of whose requests was refused, must be able to flush and close its update. --control leaves the refused write out.
"""
from client_harness import *


def run(server):
    for ending in ("stays-open", "closes", "disconnects"):
        name, first, second = f"{ending}.dbf", server.connect(0), server.connect(0)
        first.write_file(name, b"." * 300)
        first_handle, second_handle = first.open(name, READ_WRITE), second.open(name, READ_WRITE)
        second.lock_range(second_handle, 100, 100)
        second.write(second_handle, b"B" * 100, 100)
        first.write(first_handle, b"A" * 100)
        if not IS_CONTROL:
            require(get_status(first.write, first_handle, b"a" * 100, 100) == "STATUS_FILE_LOCK_CONFLICT", "the lock refuses the write")
        if ending == "closes":
            get_status(first.close, first_handle)
        elif ending == "disconnects":
            first.disconnect()
            time.sleep(1)
        second.unlock_range(second_handle, 100, 100)
        statuses = [get_status(second.flush, second_handle), get_status(second.close, second_handle)]
        check_equal(statuses, ["STATUS_SUCCESS"] * 2, f"{name}: FLUSH and CLOSE of the lock holder succeed")
        check_equal(server.connect(0).read_file(name)[100:104], b"BBBB", f"{name}: the lock holder's record is saved")


run_scenario(run, "--sites", "1")
