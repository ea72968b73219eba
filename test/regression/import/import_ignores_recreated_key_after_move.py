#!/usr/bin/python3
"""operator6-6 (O54): after a move of the bucket, import takes a multipart upload to a deleted key for the copy of its old version.

--control leaves out the move.
"""
from cluster import IS_CONTROL, check, require, run_scenario, wait_until
from moved_bucket import move_bucket, put_multipart_object, run_import


def run_test(cluster, second_size=9000):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    put_multipart_object(cluster, "firm-files", "scan.e57", "first")
    run_import(site)
    require(wait_until(lambda: ana.read_file("scan.e57")), "the file appears")
    ana.delete("scan.e57")
    site.drain_saves()
    cluster.delete_version("scan.e57", None)
    if not IS_CONTROL:
        move_bucket(cluster, site)
        ana.reconnect()
    put_multipart_object(cluster, "firm-files" if IS_CONTROL else "firm-backup", "scan.e57", "second", second_size)
    run_import(site)
    check(wait_until(lambda: ana.read_labels() == {"scan.e57": "second"}, 10), "the new content appears", ana.read_labels())


if __name__ == "__main__":
    run_scenario(run_test)
