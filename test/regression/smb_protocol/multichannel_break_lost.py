#!/usr/bin/python3
"""A session has two channels and a read lease. The path of the first channel fails silently, another office saves the file, and
5 s later the first connection is reset. The session lives on, so the break must arrive on the second channel, or the session must end.

--control resets the first connection before the save.
"""
from client_harness import *
from smb3_channel import Channel


def run(server):
    local, remote, lease_key = server.connect(0), server.connect(1), os.urandom(16)
    remote.write_file("plan.dwg", make_content("version 1"))
    require(wait_until(lambda: local.exists("plan.dwg")), "the file reaches site01")
    first = Channel(server)
    second = Channel(server, first)
    second.read(second.open("plan.dwg", lease_key=lease_key, lease_state=3))
    require(second.leases[lease_key] & LEASE_READ, "read caching is granted")
    first.drop_incoming_packets()
    if IS_CONTROL:
        first.disconnect()
        time.sleep(2)
    remote.write_file("plan.dwg", make_content("version 2"))
    require(wait_until(lambda: get_label(local.read_file("plan.dwg")) == "version 2"), "version 2 reaches site01")
    time.sleep(5)
    first.disconnect()
    is_broken = wait_until(lambda: not second.leases[lease_key] & LEASE_READ or get_status(second.list_directory) != "STATUS_SUCCESS", 45, 1)
    check(is_broken, "within 45 s, the remaining channel gets the break or the session ends", f"lease state {second.leases[lease_key]}")


run_scenario(run, "--sites", "2")
