#!/usr/bin/python3
"""O42, O44. A repeated backup skips a plain object that was overwritten with the same size and x-amz-meta-mtime.
The backup and `verify --for-copy` succeed, and the restored file is unreadable.

--control: the second version has another mtime.
"""
from cluster import *


def run_test(cluster):
    london = cluster.add_site("london")
    for day, mtime in ("Monday", 1700000000), ("Tuesday", 1700000000 + IS_CONTROL):
        cluster.put_object("survey.las", make_content(day), headers={"x-amz-meta-mtime": str(mtime)})
        require(london.run_command("import").returncode == 0, "import succeeds")
        require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    check_equal(london.run_command("verify", "--for-copy").returncode, 0, "the exit code of verify --for-copy")
    cluster.restore_backup()
    check_equal(london.connect("ana").read_labels(), {"survey.las": "Tuesday"}, "the restored files")


run_scenario(run_test)
