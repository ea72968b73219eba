#!/usr/bin/python3
"""A computer that has a file open with a lease and a deny-write share mode loses its network, and sends no RST. A colleague opens the file.

The lease break is never received, which also suspends TCP's keepalive. The connection must still end (S19: 60 s for unread replies), as it does
after 150 s without a lease. --control requests no lease.
"""
import os
import time

from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until
from smb3_channel import Channel

TIMEOUT_SECONDS = 180


def run(server):
    colleague, unplugged = server.connect(0), Channel(server)
    colleague.write_file("plan.dwg", b"data")
    unplugged.open("plan.dwg", READ_WRITE, sharing=1, lease_key=None if IS_CONTROL else os.urandom(16))
    time.sleep(2)  # TCP acknowledges the reply.
    unplugged.drop_incoming_packets()
    check(wait_until(lambda: colleague.open("plan.dwg", READ_WRITE), TIMEOUT_SECONDS, 2), f"the colleague can open the file within {TIMEOUT_SECONDS} s")


run_scenario(run, "--sites", "1")
