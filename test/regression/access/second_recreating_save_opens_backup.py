#!/usr/bin/python3
"""operator9-5 (rights2-1): a private file is saved twice by a rename to `.bak` and a create, and the backup gets the directory's ACL.

After the first save the file is made private again. The second save leaves the inherited ACL on the new file, which is right, but
the private content in `plan.bak` must stay private. The gateway is cut off, so that both saves are stored together.
The outcome depends on the order of two uploads, so there are FILE_COUNT files. --control stores the first save before the second.
"""
from accesslib import IS_CONTROL, allow_users, check, format_descriptor, is_denied, make_content, require, run_scenario, try_call

FILE_COUNT = 30


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0, "bob")
    private, directories = allow_users("alice"), [f"project{index}" for index in range(FILE_COUNT)]

    def save_with_backup(directory, label):
        alice.rename(f"{directory}/plan.dwg", f"{directory}/plan.bak", replace=True)
        alice.write_file(f"{directory}/plan.dwg", make_content(label))

    def list_readable_backups():
        return [directory for directory in directories if not is_denied(try_call(bob.read_file, f"{directory}/plan.bak"))]

    for directory in directories:
        alice.make_directory(directory, allow_users("alice", "bob", flags=3))
        alice.write_file(f"{directory}/plan.dwg", make_content("original"), private)
    cluster.drain_sites()
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    for directory in directories:
        save_with_backup(directory, "private")
        alice.set_acl(f"{directory}/plan.dwg", private)
    if IS_CONTROL:
        cluster.drain_sites()
        cluster.apply_fault("partition", "site01")
    for directory in directories:
        save_with_backup(directory, "public")
    require(not list_readable_backups(), "bob cannot read the backups before they are stored")
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    readable = list_readable_backups()
    check(not readable, "bob cannot read the private backups", (len(readable), [format_descriptor(alice.get_acl(f"{name}/plan.bak")) for name in readable[:1]]))


run_scenario(run_test, site_count=1)
