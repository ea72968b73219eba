#!/usr/bin/python3
"""A named stream is open twice, and is renamed through the first handle. A new stream takes its old name.

A write through the second handle must fail or go to the renamed stream, and never to the new one (S6). --control does not reuse the name.
"""
from client_harness import DELETE, IS_CONTROL, OPEN_IF, READ_WRITE, check, get_status, run_scenario


def run(server):
    client = server.connect(0)
    client.write_file("plan.dwg", b"data")
    client.write_file("plan.dwg:first", b"old stream")
    renamer, writer = (client.open("plan.dwg:first", READ_WRITE | DELETE, OPEN_IF) for _ in range(2))
    if get_status(client.rename_handle, renamer, ":second") != "STATUS_SUCCESS":
        return  # A refusal loses nothing.
    client.close(renamer)
    if not IS_CONTROL:
        client.write_file("plan.dwg:first", b"new stream")
    statuses = {get_status(client.write, writer, b"OLD"), get_status(client.close, writer)}
    content = client.read_file("plan.dwg:second")
    check(statuses != {"STATUS_SUCCESS"} or content == b"OLD stream", "an acknowledged write is in the renamed stream", (statuses, content))
    check(IS_CONTROL or client.read_file("plan.dwg:first") == b"new stream", "the new stream is unchanged")


run_scenario(run, "--sites", "1", "--no-delay")
