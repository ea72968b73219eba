#!/usr/bin/python3
"""Between two runs a source directory is restricted as Explorer does it, and one file in it is edited. --control omits the edit."""
from migration_harness import *
from accesslib import EVERYONE, encode_ace, encode_descriptor

def set_inherited_acl(client, trustee):
    for path, flags, control in ("hr", 3, 0x9504), ("hr/salaries.txt", 16, 0x8504):
        descriptor = encode_descriptor([encode_ace(trustee, flags=flags)], control)
        client.with_handle(path, lambda handle: client.send_request(17, struct.pack("<HBBIHHI", 33, 3, 0, len(descriptor), 96, 0, 4) + handle + descriptor), access=0x60000)

def run(cluster):
    with Source(cluster) as source:
        client = source.connect()
        client.make_directory("hr"), client.write_file("hr/salaries.txt", b"template")
        set_inherited_acl(client, EVERYONE)
        require(source.migrate().exit_status == 0, "migrate succeeds")
        require(connect_reader(cluster).read_file("hr/salaries.txt") == b"template", "reader has access at first")
        set_inherited_acl(client, "tester")
        if not IS_CONTROL:
            client.write_file("hr/salaries.txt", b"confidential figures")
        for _ in range(2):
            result = source.migrate()
            check_equal(get_status(connect_reader(cluster).read_file, "hr/salaries.txt"), "STATUS_ACCESS_DENIED", f"access after exit status {result.exit_status}")

run_migration_scenario(run)
