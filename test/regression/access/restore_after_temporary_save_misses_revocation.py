#!/usr/bin/python3
"""feed6-5 (A9, A10): an imported file is moved to an unrestricted directory and saved there by temporary file. `restore`
brings it back with explicit entries, so a revocation that a client applies to the directory's children misses it.

--control saves in place.
"""
import struct

from accesslib import FULL, IS_CONTROL, check, encode_ace, encode_descriptor, format_descriptor, is_denied, put_plain_object, require, run_scenario, try_call, wait_until
from operator_harness import mark_time

PATH, MOVED_PATH = "hr/salaries.txt", "salaries.txt"
INHERITABLE, INHERITED = 0x03, 0x10
AUTO_INHERITED_DACL, PROTECTED_DACL = 0x8504, 0x1000


def list_explicit_aces(descriptor):
    dacl_offset, aces = struct.unpack_from("<I", descriptor, 16)[0], []
    offset = dacl_offset + 8
    for _ in range(struct.unpack_from("<H", descriptor, dacl_offset + 4)[0]):
        aces.append(descriptor[offset:offset + struct.unpack_from("<H", descriptor, offset + 2)[0]])
        offset += len(aces[-1])
    return [ace for ace in aces if not ace[1] & INHERITED]


def set_directory_acl(client, users, child_paths=()):
    """Sets the DACL of hr, and replaces the inherited entries of child_paths as Windows does."""
    client.set_acl("hr", encode_descriptor([encode_ace(user, FULL, INHERITABLE) for user in users], AUTO_INHERITED_DACL | PROTECTED_DACL))
    for path in child_paths:
        aces = list_explicit_aces(client.get_acl(path)) + [encode_ace(user, FULL, INHERITED) for user in users]
        client.set_acl(path, encode_descriptor(aces, AUTO_INHERITED_DACL))


def run_test(cluster):
    admin, bob = cluster.connect(0, "admin"), cluster.connect(0, "bob")
    put_plain_object(cluster, PATH, b"first")
    require(cluster.run_command(0, "import").returncode == 0, "the import succeeds")
    wait_until(lambda: admin.read_file(PATH))
    set_directory_acl(admin, ["admin", "bob"])
    cluster.drain_sites()
    restore_time = mark_time()
    admin.rename(PATH, MOVED_PATH)
    admin.write_file(MOVED_PATH if IS_CONTROL else "save.tmp", b"edit")
    if not IS_CONTROL:
        admin.rename("save.tmp", MOVED_PATH, replace=True)
    cluster.drain_sites()
    require(cluster.run_command(0, "restore", PATH, "--at", restore_time).returncode == 0, "the restore succeeds")
    wait_until(lambda: bob.read_file(PATH))
    set_directory_acl(admin, ["admin"], [PATH])
    check(is_denied(try_call(bob.read_file, PATH)), f"the revoked user cannot read {PATH}: {format_descriptor(admin.get_acl(PATH))}")


run_scenario(run_test, "--no-delay", site_count=1)
