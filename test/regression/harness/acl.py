"""SIDs and security descriptors of local users."""
import hashlib
import struct

FULL = 0x1F01FF
EVERYONE = bytes.fromhex("010100000000000100000000")


def get_user_sid(name):
    """name is a local user, "everyone" or an encoded SID."""
    if isinstance(name, bytes):
        return name
    if name == "everyone":
        return EVERYONE
    digest = hashlib.sha256(b"sitefs local user v1\0" + name.encode()).digest()
    return b"\x01\x05\0\0\0\0\0\x05" + struct.pack("<I", 21) + digest[:12] + struct.pack("<I", 1000)


def encode_ace(user, mask=FULL, flags=0, ace_type=0):
    sid = get_user_sid(user)
    return struct.pack("<BBHI", ace_type, flags, 8 + len(sid), mask) + sid


def encode_descriptor(aces, control=0x9004):
    body = b"".join(aces)
    return struct.pack("<BBHIIII", 1, 0, control, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(body), len(aces), 0) + body


def allow_users(*users, flags=0):
    """Returns a descriptor whose DACL gives full control to users only. flags=3 makes the entries inheritable."""
    return encode_descriptor([encode_ace(user, FULL, flags) for user in users])
