#!/usr/bin/python3
"""operator9-1 (rights2-4): a restored file must not give a user the rights that its directory has since taken from him.

The directory also has an entry for Everyone, so the user's own entry is removed rather than reduced. --control saves the bytes instead.
"""
from accesslib import EVERYONE, FULL, IS_CONTROL, MODIFY, encode_ace, encode_descriptor, is_denied, try_call
from portal_harness import run

READ_AND_EXECUTE = 0x1200A9
# The flags of Everyone's entry: inherited by files, or for the directory only.
EVERYONE_FLAGS = {"read": 3, "list": 0}


def run_test(offices):
    alice, bob, page = offices.connect(0, "alice"), offices.connect(0, "bob"), offices.browse(0, "alice")
    directories = {f"{kind}-{tool}": flags for kind, flags in EVERYONE_FLAGS.items() for tool in ("page", "command")}

    def encode_directory_acl(flags, *entries):
        return encode_descriptor([encode_ace("alice", FULL, 3), *entries, encode_ace(EVERYONE, READ_AND_EXECUTE, flags)])

    for directory, flags in directories.items():
        alice.make_directory(directory, encode_directory_acl(flags, encode_ace("bob", MODIFY, 3)))
        alice.write_file(f"{directory}/plan.dwg", b"issued")
    offices.settle()
    for directory in directories:
        alice.delete(f"{directory}/plan.dwg")
    offices.settle()
    for directory, flags in directories.items():
        alice.set_acl(directory, encode_directory_acl(flags))
    offices.settle()
    faults = []
    for directory, flags in directories.items():
        path = f"{directory}/plan.dwg"
        if IS_CONTROL:
            alice.write_file(path, b"issued")
        elif directory.endswith("page"):
            print(page.post("/restore", version=page.get("/files", path=path).values("version")[-1]).banners)
        else:
            restore_time = offices.run_command(0, "versions", path).stdout.splitlines()[-1].split()[0]
            result = offices.run_command(0, "restore", path, "--at", restore_time)
            print(result.returncode, result.stdout)
        alice.write_file(path, alice.read_file(path) + b", and a later edit")
        if not flags and not is_denied(try_call(bob.read_file, path)):
            faults.append(f"{path}: bob reads the later edit")
        if not is_denied(try_call(bob.write_file, path, b"by bob")):
            faults.append(f"{path}: bob overwrites the file; {offices.format_acl(path)}")
    return "\n".join(faults)


run(run_test, site_count=1)
