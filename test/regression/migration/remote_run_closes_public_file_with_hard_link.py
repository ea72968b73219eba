#!/usr/bin/python3
"""operator8-7: `migrate` on another host must leave a public file readable that has a hard link in a closed directory.

--control makes a plain copy instead of the link.
"""
import os
import shutil

from migration_harness import IS_CONTROL, Source, check_equal, connect_reader, get_status, require, run_migration_scenario


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"projects/plan.dwg": b"plan"})
        os.mkdir(f"{source.root}/snapshots", 0o700)
        (shutil.copy if IS_CONTROL else os.link)(f"{source.root}/projects/plan.dwg", f"{source.root}/snapshots/plan.dwg")
        result = source.migrate(source="projects", destination="projects", is_remote=True)
    require(result.exit_status in (0, 3), "migrate completes")
    check_equal(get_status(connect_reader(cluster).read_file, "projects/plan.dwg"), "STATUS_SUCCESS", "status of an unprivileged user's read")


run_migration_scenario(run_test)
