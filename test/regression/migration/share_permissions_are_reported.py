#!/usr/bin/python3
"""journal-26: a share whose own security descriptor admits only one account is a problem, since a gateway has none. --control admits everyone."""
from migration_harness import *


def run(cluster):
    with Source(cluster) as source:
        source.write_files({"salaries.csv": b"salaries"})
        trustee = "S-1-1-0" if IS_CONTROL else "S-1-22-1-0"
        subprocess.run(["sharesec", "-s", f"{source.directory}/smb.conf", "old", f"--replace={trustee}:ALLOWED/0/FULL"], check=True)
        result = source.migrate()
        check_equal((result.exit_status, result.findings.get("source")), (0, None) if IS_CONTROL else (3, ["/"]), "exit status and finding")


run_migration_scenario(run)
