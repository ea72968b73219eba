#!/usr/bin/python3
"""rights3-1 (operator7-14): a user locks others out of a file, and also renames, deletes or replaces it.

`restore --user` must give the others their access back, exit with 3, or name those who lose access. --control changes no ACL.
"""
import datetime

from revocation_harness import *


def run(cluster):
    names = ["renamed", "deleted", "replaced", "recreated", "directory"]
    alice, _ = prepare_directories(cluster, names)
    alice.make_directory("directory/tender")
    alice.write_file("directory/tender/fees.docx", make_content("original"))
    cluster.drain_sites(3)
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(3)
    bob = cluster.connect(0, "bob")
    descriptor = allow_users("alice", "bob", "carol") if IS_CONTROL else allow_users("bob")
    bob.rename("renamed/fees.docx", "renamed/fees.docx.locked")
    for path in "renamed/fees.docx.locked", "deleted/fees.docx", "directory/tender":
        if not IS_CONTROL:
            bob.set_acl(path, descriptor)
    for path in "deleted/fees.docx", "directory/tender/fees.docx", "directory/tender", "recreated/fees.docx":
        bob.delete(path)
    bob.write_file("recreated/fees.docx", make_content("encrypted"), descriptor)
    save_by_temporary_file(bob, "replaced", "fees.docx", "encrypted", descriptor)
    cluster.drain_sites()
    carol = cluster.connect(0, "carol")
    for name in names:
        result = cluster.run_command(0, "restore", name, "--at", restore_time, "--user", "bob")
        access = try_call(carol.list_directory, "directory/tender") if name == "directory" else try_call(carol.read_file, f"{name}/fees.docx")
        is_reported = result.returncode == 3 or "carol" in result.stdout
        check(is_reported or not isinstance(access, SMBError), f"{name}: carol has access, or the restore reports that she has none", (result.returncode, get_label(access), result.stdout))


run_scenario(run, "--no-delay")
