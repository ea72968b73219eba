#!/usr/bin/python3
"""clients4-7: a computer that holds a byte-range lock loses its network, and sends no RST. A colleague must get that lock within a minute.

With --control the computer closes its socket instead.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, get_status, run_scenario, wait_until
from smb3_channel import Channel

TIMEOUT_SECONDS = 60


def run_test(server):
    colleague, holder = server.connect(0), server.connect(0) if IS_CONTROL else Channel(server)
    colleague.write_file("table.mdb", b"data")
    holder.lock_range(holder.open("table.mdb", READ_WRITE), 0, 1)
    time.sleep(2)  # TCP acknowledges the reply.
    if IS_CONTROL:
        holder.disconnect()
    else:
        holder.drop_incoming_packets()
    handle = colleague.open("table.mdb", READ_WRITE)
    is_locked = wait_until(lambda: get_status(colleague.lock_range, handle, 0, 1) == "STATUS_SUCCESS", TIMEOUT_SECONDS, 2)
    check(is_locked, f"the colleague gets the lock within {TIMEOUT_SECONDS} s")


run_scenario(run_test, "--sites", "1", "--no-delay")
