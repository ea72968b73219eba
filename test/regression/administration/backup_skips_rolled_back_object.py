#!/usr/bin/python3
"""O42, O44. A repeated backup skips a plain key whose newest version was deleted, if size and mtime metadata are equal.

--control: the versions have different mtime metadata.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    cluster.put_object("plan.dwg", make_content("good"), headers={"x-amz-meta-mtime": "1600000000"})
    version_id = cluster.put_object("plan.dwg", make_content("bad"), headers={"x-amz-meta-mtime": "1700000000" if IS_CONTROL else "1600000000"})
    london.connect("ana").write_file("model.rvt", make_content("saved"))
    london.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the first backup succeeds")
    cluster.delete_version("plan.dwg", version_id)
    require(london.run_command("import").returncode == 0, "import succeeds")
    check_equal(cluster.back_up_bucket().returncode, 0, "the exit code of the second backup")
    cluster.restore_backup(settle_seconds=1)
    check_equal(get_label(london.connect("ana").try_read_file("plan.dwg")), "good", "the restored file")


run_scenario(run_test)
