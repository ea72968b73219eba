#!/usr/bin/python3
"""handles5-4: after a cut-off overwrite, every complete rerun in place fails if it writes its body before its header.

The file is a 44-byte header. The job reruns on a rebooted computer and writes every byte. With --control the first run is not cut off.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_status, make_content, run_scenario

PATH, HEADER_SIZE = "recording.wav", 44
BODY = make_content("samples", 400_000)


def run_test(server):
    client, header = server.connect(0), make_content("new", HEADER_SIZE)
    client.write_file(PATH, make_content("old", HEADER_SIZE))
    handle = client.open(PATH, READ_WRITE, OVERWRITE_IF, 0x40)
    client.write(handle, header + BODY[:300_000])
    if IS_CONTROL:
        client.close(handle)
    client.disconnect()
    time.sleep(2)
    client = server.connect(0)
    for attempt in 1, 2, 3:
        handle = client.open(PATH, READ_WRITE)
        statuses = [get_status(client.write, handle, BODY, HEADER_SIZE), get_status(client.write, handle, header, 0), get_status(client.close, handle)]
        if attempt > 1:  # The first attempt may report the loss.
            check(client.read_file(PATH) == header + BODY, f"attempt {attempt} saves the file", statuses)


run_scenario(run_test, "--sites", "1", "--no-delay")
