#!/usr/bin/python3
"""migrate-8: a subdirectory is for another group than its closed parent. A member of both groups loses it, since the copy's ACL omits that group.

--control opens the parent to everyone.
"""
import os
import struct

from migration_harness import IS_CONTROL, Source, check, require, run_migration_scenario

GROUP_ID, BACKUP_INTENT, READ_CONTROL, SECURITY_INFO, DACL_INFORMATION = 1, 0x4000, 0x20000, 3, 4
GROUP_SID = struct.pack("<BB5xBII", 1, 2, 22, 2, GROUP_ID)  # S-1-22-2-GROUP_ID


def read_acl(client, path):
    request = struct.pack("<HBBIHHIII", 41, SECURITY_INFO, 0, 4096, 0, 0, 0, DACL_INFORMATION, 0)
    return client.with_handle(path, lambda handle: client.send_request(16, request + handle + b"\0")[8:], access=READ_CONTROL, options=BACKUP_INTENT)


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"staff/finance/fees.xlsx": b"fees"})
        os.chmod(f"{source.root}/staff", 0o755 if IS_CONTROL else 0o750)
        os.chmod(f"{source.root}/staff/finance", 0o750)
        os.chown(f"{source.root}/staff/finance", 0, GROUP_ID)
        require(GROUP_SID in read_acl(source.connect(), "staff/finance"), "the source's ACL names the group")
        require(source.migrate().exit_status in (0, 3), "the migration completes")
        check(GROUP_SID in read_acl(cluster.connect(0), "staff/finance"), "the copy's ACL names the group")


run_migration_scenario(run_test)
