#!/usr/bin/python3
"""K23: a multipart object is overwritten at the same size after its import, and the bucket is copied without `verify --for-copy`.
The copy serves the other bytes as the imported version.

--control leaves out the overwrite.
"""
from cluster import IS_CONTROL, check, make_content, require, run_scenario


def run_test(cluster):
    london = cluster.add_site("london")
    for label in ["imported"] if IS_CONTROL else ["imported", "overwritten"]:
        with open(f"{cluster.directory}/scan.las", "wb") as file:
            file.write(make_content(label, 6 << 20))
        cluster.run_shell("rclone copyto --s3-upload-cutoff 5M --s3-disable-checksum --ignore-times scan.las s3:firm-files/scan.las")
        if label == "imported":
            require(london.run_command("import").returncode == 0, "import succeeds")
    london.stop_gateway()
    require(cluster.run_shell("rclone sync s3:firm-files s3:firm-backup").returncode == 0, "the copy succeeds")
    london.write_config("firm-backup", has_empty_state=True)
    london.start_gateway()
    labels = london.connect("ana").read_labels()
    check(labels["scan.las"] != "overwritten", "bytes that were never imported are not served", labels)


run_scenario(run_test)
