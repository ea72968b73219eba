#!/usr/bin/python3
"""clients4-7: a computer that has a file open with a deny-write share mode loses its network, and sends no RST. A colleague must be able to open
the file within a minute. With --control the computer closes its socket instead.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until
from smb3_channel import Channel

TIMEOUT_SECONDS = 60


def run_test(server):
    colleague, holder = server.connect(0), server.connect(0) if IS_CONTROL else Channel(server)
    colleague.write_file("plan.dwg", b"data")
    holder.open("plan.dwg", READ_WRITE, sharing=1)
    time.sleep(2)  # TCP acknowledges the reply.
    if IS_CONTROL:
        holder.disconnect()
    else:
        holder.drop_incoming_packets()
    check(wait_until(lambda: colleague.open("plan.dwg", READ_WRITE), TIMEOUT_SECONDS, 2), f"the colleague can open the file within {TIMEOUT_SECONDS} s")


run_scenario(run_test, "--sites", "1", "--no-delay")
