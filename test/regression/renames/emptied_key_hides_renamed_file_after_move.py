#!/usr/bin/python3
"""tools3-2 (O42, O54): in a moved bucket, a renamed multipart import is unreadable once an empty object is imported at its key.

--control imports an object of one byte.
"""

from cluster import IS_CONTROL, check_equal, get_label, require, run_scenario, wait_until
from moved_bucket import move_bucket, put_multipart_object, run_import


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    put_multipart_object(cluster, "firm-files", "scan.e57", "first")
    run_import(site)
    require(wait_until(lambda: "scan.e57" in ana.list_directory("")), "the file appears")
    move_bucket(cluster, site)
    ana.reconnect()
    ana.rename("scan.e57", "archive.e57")
    site.drain_saves()
    cluster.put_object("scan.e57", b"x" if IS_CONTROL else b"", "firm-backup")
    run_import(site)
    check_equal(site.run_command("verify", "--read-content").returncode, 0, "the exit code of verify")
    ben = cluster.add_site("oslo", bucket="firm-backup").connect("ben")
    check_equal(get_label(ben.try_read_file("archive.e57")), "first", "the content of the renamed file")


run_scenario(run_test)
