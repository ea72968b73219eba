#!/usr/bin/python3
"""tools3-4 (O23, B12): after a move of the bucket, a user deletes an imported directory and makes it again. After a third
import of a key in it, a restore to the first import gives the bytes of the second, and exits with 0.

--control deletes only the file.
"""

from cluster import IS_CONTROL, check, run_scenario
from moved_bucket import move_bucket, put_multipart_object, run_import
from operator_harness import mark_time

PATH = "maps/terrain.tif"


def run_test(cluster):
    site = cluster.add_site("london")
    put_multipart_object(cluster, "firm-files", PATH, "first")
    run_import(site)
    restore_time = mark_time()
    put_multipart_object(cluster, "firm-files", PATH, "second")
    run_import(site)
    move_bucket(cluster, site)
    ana = site.connect("ana")
    ana.delete(PATH)
    if not IS_CONTROL:
        ana.delete_tree("maps")
        ana.make_directory("maps")
    site.drain_saves()
    put_multipart_object(cluster, "firm-backup", PATH, "third")
    run_import(site)
    result = site.run_command("restore", "maps", "--at", restore_time).returncode, ana.read_labels()[PATH]
    check(result in ((0, "first"), (3, "third")), "the restore gives the first import or fails", result)


run_scenario(run_test)
