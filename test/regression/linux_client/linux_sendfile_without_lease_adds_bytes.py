#!/usr/bin/python3
"""On a Linux mount with nolease, sendfile into a pipe delivers more bytes than the file has, while a colleague saves it in place (B7).

--control mounts with leases.
"""
from guest import IS_CONTROL, OVERWRITE_IF, READ_WRITE, run_guest, run_scenario

# The cat of BusyBox uses sendfile.
SCRIPT = r"""
check_equal "$(busybox cat /first/plan.dwg | wc -c)" 1000000 "sendfile delivers the previous version"
"""


def run(server):
    client = server.connect(0)
    client.write_file("plan.dwg", b"A" * 1000000)
    client.write(client.open("plan.dwg", READ_WRITE, OVERWRITE_IF), b"B" * 100000)
    run_guest(server, SCRIPT, mount_options="" if IS_CONTROL else ",nolease")


run_scenario(run, "--sites", "2")
