#!/usr/bin/python3
"""operator7-21 (E11): with a doubled slash in the destination, `export` writes into the volume's own prefix on MinIO, and exits with 0.

--control has a single slash, which is refused.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    site.connect("ana").write_file("plan.dwg", make_content("plan"))
    site.drain_saves()
    time.sleep(3)
    site.run_command("export", "s3://firm-files/.sitefs" if IS_CONTROL else "s3://firm-files//.sitefs")
    check_equal(cluster.list_versions(".sitefs/plan.dwg"), [], "the exported objects under the volume's prefix")


run_scenario(run_test)
