#!/usr/bin/python3
"""rights3-5: the copy of a file with mode 0600 must stay closed if the source's share has `nt acl support = no`.

--control leaves out the option.
"""
import os

from migration_harness import IS_CONTROL, Source, check, connect_reader, get_status, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster, share_options="" if IS_CONTROL else "nt acl support = no") as source:
        source.write_files({"salaries.csv": b"salaries"})
        os.chmod(f"{source.root}/salaries.csv", 0o600)
        result = source.migrate()
    require(result.exit_status in (0, 3), "migrate completes")
    status = get_status(connect_reader(cluster).read_file, "salaries.csv")
    check(status != "STATUS_SUCCESS", "an unprivileged user cannot read the copy", (status, result.exit_status, result.findings))


run_migration_scenario(run_test)
