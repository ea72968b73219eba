#!/usr/bin/python3
"""history9-6 (W7, C1): a durable handle is reclaimed although an answered write beyond its first 64 MiB is corrupt. The save is then discarded.

The client must get an error, or the save must be stored. --control damages the first MiB instead.
"""
import mmap
import os
import pathlib
import struct

import pairlib
import testlib
from pairlib import IS_CONTROL, check, make_content, require, run_scenario, wait_until
from testlib import OPEN, OVERWRITE_IF, READ_WRITE, SMBError

MIB = 1 << 20
testlib.PASSWORD = pairlib.PASSWORD


def open_durable(client, path, disposition, lease_key, lost_handle=None):
    name = path.encode("utf-16le")
    contexts = struct.pack("<IHHHHI4s4x", 40, 16, 4, 0, 24, 16, b"DHnC" if lost_handle else b"DHnQ") + (lost_handle or bytes(16))
    contexts += struct.pack("<IHHHHI4s4x", 0, 16, 4, 0, 24, 32, b"RqLs") + lease_key + struct.pack("<IIQ", 7, 0, 0)
    padded = name + bytes(-len(name) % 8)
    body = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, READ_WRITE, 0, 7, disposition, 0x40, 120, len(name), 120 + len(padded), len(contexts))
    return client.send_request(5, body + padded + contexts)[64:80]


def close_handle(client, handle):
    """Skips the lease breaks that precede the response, which Client.close would take for a success."""
    body = client.send_request(6, struct.pack("<HHI", 24, 0, 0) + handle)
    while struct.unpack_from("<H", body)[0] != 60:
        response = client.receive_exactly(struct.unpack(">I", client.receive_exactly(4))[0])
        if (status := struct.unpack_from("<I", response, 8)[0]) not in (0, 0x103):
            raise SMBError(status)
        body = response[64:]


def damage_written_bytes(gateway, pattern):
    state_directory = pathlib.Path(gateway.state_directory)
    for path in *state_directory.glob("blobs/*"), *state_directory.glob("journal/*.v1"):
        if path.stat().st_size:
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
                if (offset := data.find(pattern)) >= 0:
                    data[offset] ^= 0xFF
                    return
    require(False, "a file of the journal contains the pattern")


def run_test(cluster):
    london = cluster.start_single("london")
    author, lease_key, content = testlib.Client(london.smb_port, "ana"), os.urandom(16), make_content("version 1", 70 * MIB)
    london.cut_uplink()  # No pack of the save is stored before the damage.
    handle = open_durable(author, "model.rvt", OVERWRITE_IF, lease_key)
    author.write(handle, content)
    london.stop()
    damage_offset = (0 if IS_CONTROL else 68 * MIB) + 500_000
    damage_written_bytes(london, content[damage_offset:damage_offset + 100])
    london.restore_uplink()
    london.start()
    london.wait_for_share()
    author.disconnect()
    try:
        handle = open_durable(author, "model.rvt", OPEN, lease_key, handle)
        author.write(handle, b"end", len(content))
        close_handle(author, handle)
    except SMBError as error:
        check(True, "the client gets an error", error.name)
        return
    reader = london.connect("bob")
    require(wait_until(lambda: london.run_command("drain", "--timeout", "5s").returncode == 0 or london.query_json("conflicts"), 90), "the save is stored or reported")
    london.log_command("conflicts")
    check(pairlib.try_read(reader, "model.rvt") == content + b"end", "london reads the save whose CLOSE succeeded")


run_scenario(run_test)
