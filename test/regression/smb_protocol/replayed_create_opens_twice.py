#!/usr/bin/python3
"""A durable v2 CREATE waits for a colleague's lease break. Its channel fails silently, and the client replays it on another.

The replay must get the one handle, or FILE_NOT_AVAILABLE, and after its CLOSE the file must be free (S1, S3, S4).
--control replays after the break has ended.
"""
import os
import threading
import time

from client_harness import (
    IS_CONTROL,
    READ_WRITE,
    SMBError,
    check_equal,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)
from smb3_channel import FILE_NOT_AVAILABLE, REPLAY_FLAG, Channel


def run(server):
    colleague, lease_key = server.connect(0), os.urandom(16)
    colleague.write_file("plan.dwg", make_content("version 1"))
    cached_handle = colleague.open("plan.dwg", lease_key=lease_key)
    colleague.send_lock.acquire()  # Delays the acknowledgement of the break.
    threading.Timer(5, colleague.send_lock.release).start()
    first = Channel(server)
    second = Channel(server, first)
    arguments = {"path": "plan.dwg", "access": READ_WRITE, "contexts": [(b"DH2Q", bytes(16) + os.urandom(16))]}
    threading.Thread(target=get_status, args=(first.open,), kwargs=arguments, daemon=True).start()
    require(wait_until(lambda: colleague.leases[lease_key] != 7), "the CREATE breaks the lease")
    first.drop_incoming_packets()
    if IS_CONTROL:
        time.sleep(7)
    second.header_flags = REPLAY_FLAG
    try:
        handle = second.open(**arguments)
    except SMBError as error:
        require(error.name == SMBError(FILE_NOT_AVAILABLE).name, f"the replay may be repeated after {error.name}")
        time.sleep(7)
        handle = second.open(**arguments)
    second.header_flags = 0
    first.disconnect()
    second.close(handle)
    colleague.close(cached_handle)
    time.sleep(2)
    check_equal(get_status(colleague.open, "plan.dwg", READ_WRITE, sharing=1), "STATUS_SUCCESS", "the file is free after every known handle is closed")


run_scenario(run, "--sites", "2")
