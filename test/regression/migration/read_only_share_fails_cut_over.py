#!/usr/bin/python3
"""operator8-1: step 5 of docs/migration.md makes the old share read-only. If share permissions do that, as on Windows, the cut-over
can never exit with 0, and the finding says to open the share again. --control leaves the share writable.
"""
import subprocess

from migration_harness import IS_CONTROL, Source, check_equal, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"projects/plan.dwg": b"plan"})
        require(source.migrate().exit_status == 0, "the first run succeeds")
        permissions = "FULL" if IS_CONTROL else "READ"
        subprocess.run(["sharesec", "-s", f"{source.directory}/smb.conf", "old", f"--replace=S-1-1-0:ALLOWED/0/{permissions}"], check=True)
        result = source.migrate()
        check_equal((result.exit_status, result.findings), (0, {}), "exit status and findings of the cut-over")


run_migration_scenario(run_test)
