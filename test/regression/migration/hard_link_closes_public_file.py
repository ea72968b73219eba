#!/usr/bin/python3
"""operator8-7: a public file has a hard link in a closed directory outside the migrated one, as `rsync --link-dest` or `cp -al` leaves it.

Every user can read it at the source, but nobody can read its copy. --control makes a plain copy instead of the link.
"""
import os
import shutil

from migration_harness import IS_CONTROL, Source, check_equal, connect_reader, get_status, run_migration_scenario


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"projects/plan.dwg": b"plan"})
        os.mkdir(f"{source.root}/snapshots", 0o700)
        (shutil.copy if IS_CONTROL else os.link)(f"{source.root}/projects/plan.dwg", f"{source.root}/snapshots/plan.dwg")
        result = source.migrate(source="projects", destination="projects")
        check_equal((result.exit_status, get_status(connect_reader(cluster).read_file, "projects/plan.dwg")), (0, "STATUS_SUCCESS"), "exit status and a user's read")


run_migration_scenario(run_test)
