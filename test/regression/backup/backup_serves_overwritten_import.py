#!/usr/bin/python3
"""A multipart object is overwritten at the same size between its import and a backup. The restored volume serves the
other bytes as the imported version, and no import notices the write.

--control imports the overwrite before the backup.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    for label in "imported", "overwritten":
        with open(f"{cluster.directory}/scan.las", "wb") as file:
            file.write(make_content(label, 6 << 20))
        cluster.run_shell("rclone copyto --s3-upload-cutoff 5M --s3-disable-checksum --ignore-times scan.las s3:firm-files/scan.las")
        if label == "imported" or IS_CONTROL:
            require(london.run_command("import").returncode == 0, "import succeeds")
    cluster.back_up_bucket()
    verification = cluster.restore_backup()
    ana = london.connect("ana")
    if not IS_CONTROL:
        labels = ana.read_labels()
        check(labels["scan.las"] != "overwritten", "bytes that were never imported are not served", labels)
        check_equal(verification.returncode, 3, "the exit code of verify")
    require(london.run_command("import").returncode == 0, "import succeeds")
    check(wait_until(lambda: ana.read_labels() == {"scan.las": "overwritten"}, 35), "the file has the overwrite after an import", ana.read_labels())


run_scenario(run_test)
