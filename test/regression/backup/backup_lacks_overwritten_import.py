#!/usr/bin/python3
"""manual-4: another tool overwrites an imported key. The volume still serves the imported version, but its backup lacks that file.

--control omits the overwrite.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    for label in ["imported"] if IS_CONTROL else ["imported", "overwritten"]:
        with open(f"{cluster.directory}/scan.las", "wb") as file:
            file.write(make_content(label, 64 << 10))
        cluster.run_shell("rclone copyto --ignore-times scan.las s3:firm-files/scan.las")
        if label == "imported":
            require(london.run_command("import").returncode == 0, "import succeeds")
    original_reader = london.connect("ana")
    require(wait_until(lambda: original_reader.read_labels() == {"scan.las": "imported"}), "the volume serves the imported version")
    cluster.back_up_bucket()
    cluster.restore_backup()
    check_equal(london.connect("ana").read_labels(), {"scan.las": "imported"}, "the files of the restored backup")


run_scenario(run_test)
