#!/usr/bin/python3
"""feed6-1 (A16, O54): a user who may not read an imported file deletes it and creates its name again. The key's next
content goes into the file that this user owns, so they can change its ACL and read it.

--control: an administrator deletes the file.
"""
from accesslib import (CREATE, DELETE, FULL, IS_CONTROL, allow_users, check, encode_ace, encode_descriptor, is_denied,
                       put_plain_object, require, run_scenario, try_call, wait_until)

PATH, INHERITABLE, WRITE_ONLY = "inbox/payroll.csv", 0x03, 0x120196


def run_test(cluster):
    admin, bob = cluster.connect(0, "admin"), cluster.connect(0, "bob")
    admin.make_directory("inbox", encode_descriptor([encode_ace("admin", FULL, INHERITABLE), encode_ace("bob", WRITE_ONLY | DELETE, INHERITABLE)]))
    cluster.drain_sites()
    put_plain_object(cluster, PATH, b"january")
    require(cluster.run_command(0, "import").returncode == 0, "the first import succeeds")
    wait_until(lambda: admin.read_file(PATH))
    require(is_denied(try_call(bob.read_file, PATH)) and is_denied(try_call(bob.set_acl, PATH, allow_users("bob"))), "bob has no access")
    (admin if IS_CONTROL else bob).delete(PATH)
    cluster.drain_sites()
    bob.with_handle(PATH, lambda handle: bob.write(handle, b"from bob"), WRITE_ONLY, CREATE)
    cluster.drain_sites(delay=2)  # The time of an object has whole seconds.
    put_plain_object(cluster, PATH, b"february")
    require(cluster.run_command(0, "import").returncode in (0, 3), "the second import ends")

    def list_imported_paths():
        return [f"inbox/{name}" for name in admin.list_directory("inbox") if admin.read_file(f"inbox/{name}") == b"february"]

    wait_until(list_imported_paths)
    for path in list_imported_paths():
        try_call(bob.set_acl, path, allow_users("admin", "bob"))
        result = try_call(bob.read_file, path)
        check(is_denied(result), f"bob cannot read {path}: {result!r}")


run_scenario(run_test, "--no-delay", site_count=1)
