#!/usr/bin/python3
"""journal-26: a user whom the source's `valid users` excludes must not read the copies.

--control excludes that user by the file's mode instead.
"""
import os

from migration_harness import IS_CONTROL, Source, check, connect_reader, get_status, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster, share_options="" if IS_CONTROL else "valid users = root") as source:
        source.write_files({"salaries.csv": b"salaries"})
        os.chmod(f"{source.root}/salaries.csv", 0o600 if IS_CONTROL else 0o644)
        result = source.migrate()
    require(result.exit_status in (0, 3), "migrate completes")
    status = get_status(connect_reader(cluster).read_file, "salaries.csv")
    check(status != "STATUS_SUCCESS", "an unprivileged user cannot read the copy", (status, result.exit_status, result.findings))


run_migration_scenario(run_test)
