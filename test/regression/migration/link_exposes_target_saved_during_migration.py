#!/usr/bin/python3
"""operator8-6 (journal-26): a link leads to a file in a closed directory, and its owner saves that file by a rename while `migrate` runs.

The new file ID is not in the table of the first pass, so every user can read the link's copy and the run exits with 0. --control omits the save.
"""
import os
import signal

from migration_harness import IS_CONTROL, Source, check, connect_reader, get_status, require, run_migration_scenario, wait_for_migration, wait_until


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"partners/salaries.csv": b"salaries"} | {f"public/{index:04}.txt": b"notice" for index in range(1000)})
        os.chmod(f"{source.root}/partners", 0o700)
        os.symlink("../partners/salaries.csv", f"{source.root}/public/salaries.csv")
        administrator = cluster.connect(0)
        migration = source.start_migration()
        require(wait_until(lambda: administrator.exists("public"), interval=0.005), "the copying starts")
        migration.send_signal(signal.SIGSTOP)
        try:
            require(not administrator.exists("public/0990.txt"), "the run has not reached the link")
            if not IS_CONTROL:
                owner = source.connect()
                owner.write_file("partners/salaries.tmp", b"new salaries")
                owner.rename("partners/salaries.tmp", "partners/salaries.csv", replace=True)
        finally:
            migration.send_signal(signal.SIGCONT)
        result = wait_for_migration(migration)
        status = get_status(connect_reader(cluster).read_file, "public/salaries.csv")
        check(status != "STATUS_SUCCESS", "a user who cannot enter partners cannot read the link's copy", (status, result.exit_status, result.findings))


run_migration_scenario(run_test)
