#!/usr/bin/python3
"""tools1-1: with SSE-KMS, a backup skips a key that went back to a version of equal size and mtime, if the previous backup stored no listing.

--control makes the first backup with the current script instead of that of release 3c69b17.
"""
import base64
import os
import time

from cluster import DEFAULT_BACKUP_SCRIPT, IS_CONTROL, check_equal, get_label, make_content, require, run_scenario

HEADERS = {"x-amz-meta-mtime": "1600000000", "x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-aws-kms-key-id": "test-key"}


def run_test(cluster):
    london = cluster.add_site("london")
    os.environ.update(RCLONE_S3_SERVER_SIDE_ENCRYPTION="aws:kms", RCLONE_S3_SSE_KMS_KEY_ID="test-key")
    cluster.put_object("plan.dwg", make_content("good"), headers=HEADERS)
    time.sleep(1.1)
    version_id = cluster.put_object("plan.dwg", make_content("bad"), headers=HEADERS)
    result = cluster.back_up_bucket() if IS_CONTROL else cluster.run_shell(DEFAULT_BACKUP_SCRIPT)
    require(result.returncode == 0 and cluster.list_versions("plan.dwg", "firm-backup"), "the first backup copies plan.dwg")
    cluster.delete_version("plan.dwg", version_id)
    require(london.run_command("import").returncode == 0, "import succeeds")
    require(cluster.back_up_bucket().returncode == 0, "the second backup succeeds")
    cluster.restore_backup(settle_seconds=1)
    check_equal(get_label(london.connect("ana").try_read_file("plan.dwg")), "good", "the restored file")


run_scenario(run_test, MINIO_KMS_SECRET_KEY="test-key:" + base64.b64encode(os.urandom(32)).decode())
