#!/usr/bin/python3
"""history9-6 (W7, C1): a durable handle is reclaimed although the bytes of its answered writes are gone. Its CLOSE succeeds, and the save is then discarded.

The client must get an error, so that the user can save again, or the save must be stored.
--missing-blob: the save is large, and its blob file is missing. --control leaves out the damage.
"""
import os
import pathlib
import struct
import sys

import pairlib
import testlib
from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, wait_until
from testlib import OPEN, OVERWRITE_IF, READ_WRITE, SMBError

REMOVES_BLOB = "--missing-blob" in sys.argv
testlib.PASSWORD = pairlib.PASSWORD


def open_durable(client, path, disposition, lease_key, lost_handle=None):
    name = path.encode("utf-16le")
    contexts = struct.pack("<IHHHHI4s4x", 40, 16, 4, 0, 24, 16, b"DHnC" if lost_handle else b"DHnQ") + (lost_handle or bytes(16))
    contexts += struct.pack("<IHHHHI4s4x", 0, 16, 4, 0, 24, 32, b"RqLs") + lease_key + struct.pack("<IIQ", 7, 0, 0)
    padded = name + bytes(-len(name) % 8)
    body = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, READ_WRITE, 0, 7, disposition, 0x40, 120, len(name), 120 + len(padded), len(contexts))
    return client.send_request(5, body + padded + contexts)[64:80]


def damage_written_bytes(gateway, pattern):
    for path in pathlib.Path(gateway.state_directory).glob("blobs/*" if REMOVES_BLOB else "journal/*.v1"):
        if (offset := path.read_bytes().find(pattern)) < 0:
            continue
        if REMOVES_BLOB:
            path.unlink()
        else:
            with open(path, "r+b") as segment:
                segment.seek(offset)
                segment.write(bytes([pattern[0] ^ 0xFF]))
        return
    require(False, "a file of the journal contains the pattern")


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    author, reader, lease_key = testlib.Client(london.smb_port, "ana"), paris.connect("bob"), os.urandom(16)
    author.write_file("plan.dwg", make_content("version 1"))
    drain_gateway(london)
    content = make_content("version 2", 4_000_000 if REMOVES_BLOB else 400_000)
    half_size = len(content) // 2
    handle = open_durable(author, "plan.dwg", OVERWRITE_IF, lease_key)
    author.write(handle, content[:half_size])
    london.stop()
    if not IS_CONTROL:
        damage_written_bytes(london, content[half_size - 1000:half_size - 900])
    london.start()
    london.wait_for_share()
    author.disconnect()
    try:
        handle = open_durable(author, "plan.dwg", OPEN, lease_key, handle)
        author.write(handle, content[half_size:], half_size)
        author.close(handle)
    except SMBError as error:
        check(not IS_CONTROL, "the client gets an error only after damage", error.name)
        return
    is_stored = wait_until(lambda: reader.read_file("plan.dwg") == content, 35)
    paris.log_command("conflicts")
    check(is_stored, "paris reads the save whose CLOSE succeeded", get_label(reader.read_file("plan.dwg")))


run_scenario(run_test)
