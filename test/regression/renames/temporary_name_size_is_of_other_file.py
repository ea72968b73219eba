#!/usr/bin/python3
"""Two offices create data.tmp at once. The computer that lost the name then lists only that name, as FindFirstFile does, and reads it.

The listed size must be that of the file that it reads (B7). --control lists the whole directory first.
"""
import struct

from client_harness import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until

OWN, OTHER = make_content("own", 8192), make_content("other", 4096)


def get_listed_size(client, name):
    pattern = name.encode("utf-16le")

    def query_directory(handle):
        return client.send_request(14, struct.pack("<HBBI", 33, 38, 0, 0) + handle + struct.pack("<HHI", 96, len(pattern), 65536) + pattern)

    return struct.unpack_from("<Q", client.with_handle("", query_directory, options=1), 48)[0]


def run(server):
    local, remote = server.connect_all()
    observer = server.connect(0)
    server.apply_fault("partition", "site01")
    local.write_file("data.tmp", OWN)
    remote.write_file("data.tmp", OTHER)
    server.drain(1)
    server.apply_fault("heal", "site01")
    require(wait_until(lambda: observer.read_file("data.tmp") == OTHER and len(observer.list_directory()) == 2, 60), "the collision is resolved")
    if IS_CONTROL:
        local.list_directory()
    size = get_listed_size(local, "data.tmp")
    content = local.read_file("data.tmp")
    check(content[:size] in (OWN, OTHER), "the listed size is that of the file that is read", f"{size} listed, {len(content)} bytes of {get_label(content)}")


run_scenario(run, "--sites", "2")
