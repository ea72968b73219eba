#!/usr/bin/python3
"""handles6-1: an idle computer has an unflushed write under a deny-write share mode, and a colleague tries once to open that file.

12 s later the computer loses its network for 18 s, which covers two keep-alive probes. It must keep its handle, and its save must succeed.
With --control the colleague does not try.
"""
import socket
import time

from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, get_status, run_scenario
from smb3_channel import Channel

DETACH_FILTER_OPTION, TCP_ESTABLISHED, PATH = 27, 1, "plan.dwg"
OPEN_SECONDS, OUTAGE_START_SECONDS, OUTAGE_END_SECONDS, SAVE_SECONDS = 2, 14, 32, 42


def run_test(server):
    colleague, holder = server.connect(0), Channel(server)
    colleague.write_file(PATH, b"old")
    handle = holder.open(PATH, READ_WRITE, sharing=1)
    holder.write(handle, b"new")
    start_time = time.monotonic()

    def sleep_until(elapsed_seconds):
        time.sleep(max(0, start_time + elapsed_seconds - time.monotonic()))
    sleep_until(OPEN_SECONDS)
    if not IS_CONTROL:
        check_equal(get_status(colleague.open, PATH, READ_WRITE), "STATUS_SHARING_VIOLATION", "the colleague's open")
    sleep_until(OUTAGE_START_SECONDS)
    holder.drop_incoming_packets()
    sleep_until(OUTAGE_END_SECONDS)
    holder.socket.setsockopt(socket.SOL_SOCKET, DETACH_FILTER_OPTION, 0)
    sleep_until(SAVE_SECONDS)
    if check(holder.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED, "the holder is still connected"):
        holder.close(handle)
    check_equal(colleague.read_file(PATH), b"new", "the content")


run_scenario(run_test, "--sites", "1", "--no-delay")
