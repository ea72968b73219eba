#!/usr/bin/python3
"""journal-26: `migrate` on another host must make no readable copy of a link into a closed directory outside the share.

--control runs it on the Samba server.
"""
import os

from migration_harness import IS_CONTROL, Source, check_equal, connect_reader, read_files, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster, global_options="unix extensions = no", share_options="wide links = yes") as source:
        source.write_files({"../closed/salaries.csv": b"salaries", "public/notes.txt": b"notes"})
        os.chmod(f"{source.directory}/closed", 0o700)
        os.symlink(f"{source.directory}/closed/salaries.csv", f"{source.root}/public/salaries.csv")
        source.migrate(is_remote=not IS_CONTROL)
    paths = set(read_files(connect_reader(cluster)))
    require("public/notes.txt" in paths, "an unprivileged user reads the copy of the public file")
    check_equal(paths, {"public/notes.txt"}, "files that an unprivileged user reads")


run_migration_scenario(run_test)
