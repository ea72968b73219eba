#!/usr/bin/python3
"""operator7-20 (E10): on a versioned MinIO destination, `export --delete` exits with 0, and no listing shows the files of a directory that has replaced a file.

--control gives the directory another name.
"""
import os
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario

DIRECTORY_NAME = "drawings" if IS_CONTROL else "tender"


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")

    def run_export():
        site.drain_saves()
        time.sleep(3)
        return site.run_command("export", "--delete", "s3://firm-backup/files").returncode

    ana.write_file("tender", make_content("notes"))
    require(run_export() == 0, "the first export succeeds")
    ana.delete("tender")
    ana.make_directory(DIRECTORY_NAME)
    ana.write_file(f"{DIRECTORY_NAME}/plan.dwg", make_content("plan"))
    exit_status = run_export()
    require(cluster.run_shell("rclone copy s3:firm-backup/files download").returncode == 0, "rclone downloads the export")
    check(exit_status == 3 or os.path.exists(f"{cluster.directory}/download/{DIRECTORY_NAME}/plan.dwg"), "the download of a complete export has plan.dwg")


run_scenario(run_test)
