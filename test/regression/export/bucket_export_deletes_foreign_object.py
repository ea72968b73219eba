#!/usr/bin/python3
"""operator1-14: `export` to a bucket adopts a foreign object with equal bytes and another mtime, and `--delete` later removes it.

--control: the foreign object has other bytes.
"""
from cluster import (
    IS_CONTROL,
    check,
    check_equal,
    make_content,
    run_scenario,
    to_filetime,
)


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    cluster.put_object("files/plan.dwg", make_content("other plan" if IS_CONTROL else "plan"), "firm-backup", {"x-amz-meta-mtime": "1000000000"})
    ana.write_file("plan.dwg", make_content("plan"), to_filetime(1700000000))
    site.drain_saves()
    result = site.run_command("export", "--delete", "s3://firm-backup/files")
    mtime = float(cluster.send_request("HEAD", "/firm-backup/files/plan.dwg")[1]["x-amz-meta-mtime"])
    check(result.returncode == 3 and "occupied" in result.stdout, f"an object with mtime {mtime:.0f}, not 1700000000, is reported as occupied")
    ana.delete("plan.dwg")
    site.drain_saves()
    site.run_command("export", "--delete", "s3://firm-backup/files")
    check_equal(cluster.send_request("GET", "/firm-backup/files/plan.dwg")[0], 200, "the HTTP status of the foreign object")


run_scenario(run_test)
