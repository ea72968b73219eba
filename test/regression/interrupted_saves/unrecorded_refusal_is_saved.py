#!/usr/bin/python3
"""The gateway refuses a part of an overwrite: a WRITE whose signature does not match, as after a damaged packet or a page that changed
in flight, or a server-side copy whose source is shorter than the client believes, or whose source handle is gone.

CLOSE must fail too, and the last version must stay (C6, B7). --control sends requests that succeed.
"""
import struct

from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check,
    get_status,
    make_content,
    run_scenario,
)

OLD, NEW, HALF = make_content("version 1", 8192), make_content("version 2", 8192), 4096
REQUEST_RESUME_KEY, COPY_CHUNK_WRITE = 0x140078, 0x1480F2


def write_with_wrong_signature(client, target):
    signing_key = client.signing_key
    client.signing_key = signing_key if IS_CONTROL else bytes(16)
    try:
        client.write(target, NEW[HALF:], HALF)
    finally:
        client.signing_key = signing_key


def copy_from_short_source(client, target):
    client.write_file("short.dwg", NEW if IS_CONTROL else NEW[:-1])
    client.with_handle("short.dwg", lambda source: client.copy_ranges(source, target, [(HALF, HALF, HALF)]))


def copy_from_lost_source(client, target):
    client.write_file("source.dwg", NEW)
    source = client.open("source.dwg")
    key = client.send_control(source, REQUEST_RESUME_KEY)[:24]
    if not IS_CONTROL:
        client.close(source)
    client.send_control(target, COPY_CHUNK_WRITE, key + struct.pack("<IIQQII", 1, 0, HALF, HALF, HALF, 0))


def run(server):
    for write_second_half in (write_with_wrong_signature, copy_from_short_source, copy_from_lost_source):
        client, name = server.connect(0), write_second_half.__name__
        client.write_file(name, OLD)
        target = client.open(name, READ_WRITE, OVERWRITE_IF)
        client.set_size(target, len(NEW))
        client.write(target, NEW[:HALF])
        statuses = [get_status(write_second_half, client, target)]
        if statuses != ["STATUS_CONNECTION_DISCONNECTED"]:
            statuses.append(get_status(client.close, target))
        content = server.connect(0).read_file(name)
        check(content == (NEW if IS_CONTROL else OLD), f"{name} leaves a whole version", f"{statuses} and {content.count(0)} zeros")


run_scenario(run, "--sites", "2")
