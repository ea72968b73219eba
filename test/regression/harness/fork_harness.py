"""Loses the end of the feed, and follows "Repairing a fork" in docs/feed.md."""
import hashlib
import struct


def delete_new_batches(cluster, common_batches):
    """Deletes every feed version that is not in common_batches. Returns their bodies by key."""
    lost_batches = {}
    for key, version_id, _ in set(cluster.list_versions(".sitefs/feed/")) - set(common_batches):
        lost_batches[key] = cluster.send_request("GET", f"/firm-files/{key}")[2]
        cluster.delete_version(key, version_id)
    return lost_batches


def restore_batches(cluster, lost_batches):
    """Steps 1 and 2 of the repair."""
    for key, batch in lost_batches.items():
        cluster.put_object(key, batch)
    for key in {key for key, _, _ in cluster.list_versions(".sitefs/feed/") if key > max(lost_batches)}:
        cluster.delete_version(key, None)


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
    """Writes feed-floor as docs/format.md describes. Gateways do that only after 14 days."""
    batch_hash = hashlib.sha256(cluster.send_request("GET", f"/firm-files/{batch_key}")[2]).digest()
    message = b"\x08" + encode_varint(int(batch_key[-20:])) + b"\x12\x20" + batch_hash
    frame = b"SiFs" + struct.pack("<HI", 1, len(message)) + message
    cluster.put_object(".sitefs/feed-floor", frame + struct.pack("<I", compute_crc32c(frame)))
