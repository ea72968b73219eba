#!/usr/bin/python3
"""rights-6, rights2-3: imported content that was deleted or overwritten keeps the readers that it had then.

"moved": its directory is moved into an open one. "denied": a denial is removed. "large": a directory with a large ACL has 40 later changes,
after which a user who always had access must keep it. --control makes none of those changes.
"""
from accesslib import *

EXTRA_USERS = [f"user{index}" for index in range(300)]


def run(cluster):
    alice, admin, bob = cluster.connect(0, "alice"), cluster.connect(0, "admin"), cluster.connect(1, "bob")
    names, directories = ["fees.xlsx", "report.docx"], ["closed/moved", "denied", "large"]
    for directory in "open", *directories:
        for name in names:
            put_plain_object(cluster, f"{directory}/{name}", make_content("confidential"))
    require(cluster.run_command(0, "import").returncode == 0, "import succeeds")
    wait_until(lambda: len(admin.list_directory("large")) == 2)
    admin.set_acl("closed", allow_users("admin", "alice", flags=3))
    admin.set_acl("large", allow_users("admin", *EXTRA_USERS, "alice", flags=3))
    admin.set_acl("denied", encode_descriptor([encode_ace("bob", FULL, 3, 1), encode_ace(EVERYONE, FULL, 3)]))
    cluster.drain_sites()
    for directory in directories:
        alice.delete(f"{directory}/{names[0]}")
        alice.read_file(f"{directory}/{names[1]}")
        alice.write_file(f"{directory}/{names[1]}", make_content("redacted"))
    cluster.drain_sites()
    if not IS_CONTROL:
        admin.rename("closed/moved", "open/moved")
        directories[0] = "open/moved"
        admin.set_acl("denied", encode_descriptor([encode_ace(EVERYONE, FULL, 3)]))
        for index in range(40):
            admin.set_acl("large", allow_users("admin", "bob", *EXTRA_USERS, "alice", f"guest{index}", flags=3))
        for directory in directories:
            admin.set_acl(f"{directory}/{names[1]}", allow_users("admin", "alice", "bob"))
        cluster.drain_sites()
        wait_until(lambda: all(get_label(bob.read_file(f"{directory}/{names[1]}")) == "redacted" for directory in directories))
    for path in (f"{directory}/{name}" for directory in directories for name in names):
        imported_path = min(alice.list_versions(path), key=lambda version_path: "alice" in version_path.rpartition("/")[2])
        check_equal(get_label(try_call(alice.read_file, imported_path)), "confidential", f"alice reads the imported version of {path}")
        result = try_call(bob.read_file, imported_path)
        check(is_denied(result), f"bob cannot read the imported version of {path}", get_label(result))


run_scenario(run)
