#!/usr/bin/python3
"""O42. With version_at, rclone strips its version suffix from a plain key. One such key stops every backup before entries/ and feed/.

--control: the key has no such suffix.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    key = "plan-2020.dwg" if IS_CONTROL else "plan-v2020-01-02-030405-000.dwg"  # The name that `rclone --s3-versions` gives a recovered file.
    cluster.put_object(key, make_content("imported"))
    require(london.run_command("import").returncode == 0, "import succeeds")
    london.connect("ana").write_file("model.rvt", make_content("saved"))
    london.drain_saves()
    check_equal(cluster.back_up_bucket().returncode, 0, "the exit code of the backup")
    cluster.restore_backup()
    check_equal(london.connect("ana").read_labels(), {key: "imported", "model.rvt": "saved"}, "the restored files")


run_scenario(run_test)
