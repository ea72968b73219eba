#!/usr/bin/python3
"""A16. alice renames a file, and at once puts a new file at its old name. Later she revokes bob's access to the renamed file.
bob still reads its current content in the history of the old name.

--control: the new file follows after the rename is stored.
"""
from accesslib import *

FILE_COUNT = 5


def run_test(cluster):
    alice, bob = cluster.connect(1, "alice"), cluster.connect(0, "bob")
    alice.make_directory("hr", allow_users("alice", flags=3))
    # Each case has the prefix of the new path, and whether the new file arrives by a rename.
    cases = {"created": ("final-", False), "replaced": ("hr/", True)}
    names = {case: [f"{case}{index}.xlsx" for index in range(FILE_COUNT)] for case in cases}
    for case in cases:
        for name in names[case]:
            alice.write_file(name, b"SECRET")
            alice.write_file(f"template-{name}", b"public")
    cluster.drain_sites(0)
    snapshot_time = take_snapshot_time()
    for case, (prefix, arrives_by_rename) in cases.items():
        for name in names[case]:
            alice.rename(name, prefix + name)
            if IS_CONTROL:
                cluster.drain_sites(0)
            if arrives_by_rename:
                alice.rename(f"template-{name}", name)
            else:
                alice.write_file(name, b"public")
            cluster.drain_sites(0)
            alice.set_acl(prefix + name, allow_users("alice"))
        cluster.drain_sites()
        require(all(is_denied(try_call(bob.read_file, prefix + name)) for name in names[case]), "bob is denied the renamed files")
        readable_count = sum(try_call(bob.read_file, name, snapshot_time) == b"SECRET" for name in names[case])
        check(readable_count == 0, f"{case}: bob reads {readable_count} of {FILE_COUNT} revoked files through Previous Versions, expected 0")


run_scenario(run_test)
