#!/usr/bin/python3
"""report-98: a wider ACL of the source is not applied to a copy with other content, and the conflict is reported until it is resolved.

A private copy is edited at the gateway, and a public file takes its name at the source. --control leaves the copy alone.
"""
from migration_harness import *


def run(cluster):
    with Source(cluster) as source:
        source.write_files({"fees.xls": b"private"})
        os.chmod(f"{source.root}/fees.xls", 0o600)
        require(source.migrate().exit_status == 0, "the first run succeeds")
        administrator, reader = cluster.connect(0), connect_reader(cluster)
        if not IS_CONTROL:
            administrator.with_handle("fees.xls", lambda handle: administrator.write(handle, b"P"), access=READ_WRITE, options=0x4000)
        source.write_files({"fees.xls": b"redacted"}, 1_600_000_100)
        os.chmod(f"{source.root}/fees.xls", 0o644)
        check_equal([source.migrate().exit_status for _ in range(2)], [0, 0] if IS_CONTROL else [3, 3], "exit statuses")
        check_equal(reader.read_file("fees.xls" if IS_CONTROL else "fees (migrated).xls"), b"redacted", "the source's content")
        if not IS_CONTROL:
            check_equal(get_status(reader.read_file, "fees.xls"), "STATUS_ACCESS_DENIED", "status of a read of the edited copy")
            administrator.with_handle("fees.xls", lambda handle: administrator.rename_handle(handle, "fees-internal.xls"), access=0x10000, options=0x4000)
            check_equal(source.migrate().exit_status, 0, "exit status once the edited copy is renamed")


run_migration_scenario(run)
