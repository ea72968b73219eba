"""Writes `feed-floor` to the store of a storage_harness cluster, as docs/format.md describes. Gateways do that only after 14 days."""
import hashlib
import struct


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def raise_floor(cluster, batch_key):
    message = b"\x08" + encode_varint(int(batch_key[-20:])) + b"\x12\x20" + hashlib.sha256(cluster.send_store_request("GET", batch_key)[1]).digest()
    frame = b"SiFs" + struct.pack("<HI", 1, len(message)) + message
    cluster.send_store_request("PUT", ".sitefs/feed-floor", body=frame + struct.pack("<I", compute_crc32c(frame)))
