#!/usr/bin/python3
"""operator6-7 (O23, B12): after a move of the bucket and a later import, a restore to a first import gives the bytes of the second.

The objects are multipart uploads of equal size. --control leaves out the move.
"""
from cluster import IS_CONTROL, check, run_scenario
from moved_bucket import move_bucket, put_multipart_object, run_import
from operator_harness import mark_time


def run_test(cluster, target="first", expected=((0, "first"), (3, "third"))):
    site = cluster.add_site("london")
    put_multipart_object(cluster, "firm-files", "terrain.tif", "first")
    run_import(site)
    restore_times = {"first": mark_time()}
    put_multipart_object(cluster, "firm-files", "terrain.tif", "second")
    run_import(site)
    restore_times["second"] = mark_time()
    if not IS_CONTROL:
        move_bucket(cluster, site)
    put_multipart_object(cluster, "firm-files" if IS_CONTROL else "firm-backup", "terrain.tif", "third")
    run_import(site)
    exit_code = site.run_command("restore", "terrain.tif", "--at", restore_times[target]).returncode
    result = exit_code, site.connect("ana").read_labels()["terrain.tif"]
    check(result in expected, f"the exit code and the content are one of {expected}", result)


if __name__ == "__main__":
    run_scenario(run_test)
