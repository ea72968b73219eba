#!/usr/bin/python3
"""K23: a multipart import is overwritten at the same size in a restored bucket, which is then copied without a new manifest.

The second copy carries the first one's manifest, and serves the other bytes as the imported version. --control leaves out the overwrite.
"""
from cluster import IS_CONTROL, check, make_content, require, run_scenario


def upload_scan(cluster, bucket, label):
    with open(f"{cluster.directory}/scan.las", "wb") as file:
        file.write(make_content(label, 6 << 20))
    require(cluster.run_shell(f"rclone copyto --s3-upload-cutoff 5M --s3-disable-checksum --ignore-times scan.las s3:{bucket}/scan.las").returncode == 0, "the upload succeeds")


def run_test(cluster):
    london = cluster.add_site("london")
    upload_scan(cluster, "firm-files", "imported")
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    london.stop_gateway()
    if not IS_CONTROL:
        upload_scan(cluster, "firm-backup", "overwritten")
    cluster.make_bucket("firm-moved")
    require(cluster.run_shell("rclone sync s3:firm-backup s3:firm-moved").returncode == 0, "the copy succeeds")
    london.write_config("firm-moved", has_empty_state=True)
    london.start_gateway()
    labels = london.connect("ana").read_labels()
    check(labels["scan.las"] != "overwritten", "bytes that were never imported are not served", labels)


run_scenario(run_test)
