#!/usr/bin/python3
"""While Alice has an unflushed overwrite open, as for `program > log`, an administrator changes the file's ACL through other handles.

Each acknowledged change must hold afterwards (A9, C20), whether Alice closes the file or is disconnected. --control changes the ACL before her open.
"""
import time

from accesslib import IS_CONTROL, OVERWRITE_IF, READ_WRITE, allow_users, check, format_descriptor, make_content, run_scenario, try_call


def run(cluster):
    admin = cluster.connect(0, "admin")

    def grant_access(path, user):
        """Reads, extends and writes the DACL, as icacls /grant does."""
        descriptor = format_descriptor(admin.get_acl(path))
        admin.set_acl(path, allow_users(*[name for name in ("admin", "alice", "bob", "carol") if f"{name}:" in descriptor], user))

    def grant_twice(path):
        grant_access(path, "bob")
        grant_access(path, "carol")

    for path, change_acl, is_disconnected in [("closed.log", grant_twice, False), ("cut.log", lambda path: grant_access(path, "bob"), True)]:
        alice = cluster.connect(0, "alice")
        alice.write_file(path, make_content("version 1", 4096), allow_users("admin", "alice"))
        if IS_CONTROL:
            change_acl(path)
        handle = alice.open(path, READ_WRITE, OVERWRITE_IF, sharing=1)
        alice.write(handle, make_content("version 2", 4096))
        if not IS_CONTROL:
            change_acl(path)
        if is_disconnected:
            alice.disconnect()
            time.sleep(3)
        else:
            alice.close(handle)
        result = try_call(cluster.connect(0, "bob").read_file, path)
        check(isinstance(result, bytes), f"bob can read {path}: {format_descriptor(admin.get_acl(path))}")


run_scenario(run, site_count=1)
