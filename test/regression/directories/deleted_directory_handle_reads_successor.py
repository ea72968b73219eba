#!/usr/bin/python3
"""A client holds a directory open. Another office deletes it, and makes one of that name which nobody may list.

The old handle must not reveal the new directory's entries, by a notification or a query (ACL enforcement). --control uses another name.
"""
import struct

from client_harness import (
    CREATE,
    IS_CONTROL,
    READ,
    check,
    get_status,
    require,
    run_scenario,
    wait_until,
)

EVERYONE = struct.pack("<BB", 1, 1) + (1).to_bytes(6, "big") + bytes(4)
ADD_FILE_ENTRY = struct.pack("<BBHI", 0, 0, 20, 0x1000A2) + EVERYONE
DESCRIPTOR = struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 28, 1, 0) + ADD_FILE_ENTRY
PRIVATE_PATH = "private" if IS_CONTROL else "tenders"


def run(server):
    client, author = server.connect_all()
    author.make_directory("tenders")
    require(wait_until(lambda: client.exists("tenders")), "the directory reaches site01")
    handle = client.open("tenders", options=1)
    author.delete("tenders")
    require(wait_until(lambda: not client.exists("tenders")), "the delete reaches site01")
    author.close(author.open(PRIVATE_PATH, READ, CREATE, options=1, contexts=[(b"SecD", DESCRIPTOR)]))
    require(wait_until(lambda: get_status(client.list_directory, PRIVATE_PATH) == "STATUS_ACCESS_DENIED"), "listing the new directory is denied")
    reply = client.start_request(15, struct.pack("<HHI", 32, 0, 4096) + handle + struct.pack("<II", 0x1F, 0))
    author.write_file(f"{PRIVATE_PATH}/offer.pdf", b"content")
    author.make_directory("marker")
    server.drain(1)
    require(wait_until(lambda: client.exists("marker")), "site01 is current")
    name = "offer.pdf".encode("utf-16le")
    check(not (wait_until(lambda: not reply.empty(), 3) and name in reply.get()[1]), "no notification names offer.pdf")
    status = get_status(client.send_request, 14, struct.pack("<HBBI", 33, 38, 0, 0) + handle + struct.pack("<HHI", 96, len(name), 4096) + name)
    check(status != "STATUS_SUCCESS", "QUERY_DIRECTORY does not describe offer.pdf", status)


run_scenario(run, "--sites", "2")
