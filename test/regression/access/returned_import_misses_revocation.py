#!/usr/bin/python3
"""An imported file is moved to an unrestricted directory, and `restore` or `import` brings it back to its old path.

Its entries are then explicit, so a revocation that a client applies to the directory's children misses it.
--control renames the files within their directory.
"""
from accesslib import *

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
    admin, bob, carol = (cluster.connect(0, user) for user in ("admin", "bob", "carol"))
    paths = ["hr/restored.txt", "hr/rewritten.txt"]
    for path in paths:
        put_plain_object(cluster, path, b"first")
    require(cluster.run_command(0, "import").returncode == 0, "the first import succeeds")
    wait_until(lambda: all(admin.read_file(path) for path in paths))
    set_directory_acl(admin, ["admin", "bob"])
    cluster.drain_sites()
    restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(take_snapshot_time()))
    for path in paths:
        admin.rename(path, path.replace("hr/", "hr/public " if IS_CONTROL else ""))
    cluster.drain_sites()
    require(cluster.run_command(0, "restore", paths[0], "--at", restore_time).returncode == 0, "the restore succeeds")
    put_plain_object(cluster, paths[1], b"second")
    require(cluster.run_command(0, "import").returncode == 0, "the second import succeeds")
    wait_until(lambda: all(bob.read_file(path) for path in paths))
    for path in paths:
        check(is_denied(try_call(carol.read_file, path)), f"a user outside the directory's ACL cannot read {path}")
    set_directory_acl(admin, ["admin"], paths)
    for path in paths:
        check(is_denied(try_call(bob.read_file, path)), f"the revoked user cannot read {path}: {format_descriptor(admin.get_acl(path))}")


run_scenario(run_test, "--no-delay", site_count=1)
