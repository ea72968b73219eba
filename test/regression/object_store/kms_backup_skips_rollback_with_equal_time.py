#!/usr/bin/python3
"""tools1-1: with SSE-KMS, a repeated backup skips a key that went back to a version of equal size, metadata and LastModified.

MinIO's replication header sets that time. --control uses no encryption.
"""
import base64
import os

from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario

KEY = "plans/a;b \u00e9.dwg"


def run_test(cluster):
    london, headers = cluster.add_site("london"), {"x-amz-meta-mtime": "1600000000"}
    if not IS_CONTROL:
        headers.update({"x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-aws-kms-key-id": "test-key"})
        os.environ.update(RCLONE_S3_SERVER_SIDE_ENCRYPTION="aws:kms", RCLONE_S3_SSE_KMS_KEY_ID="test-key")
    cluster.put_object(KEY, make_content("good"), headers={**headers, "x-minio-source-mtime": "2024-01-01T00:00:00.0001Z"})
    version_id = cluster.put_object(KEY, make_content("bad"), headers={**headers, "x-minio-source-mtime": "2024-01-01T00:00:00.0002Z"})
    require(cluster.back_up_bucket().returncode == 0, "the first backup succeeds")
    cluster.delete_version(KEY, version_id)
    require(london.run_command("import").returncode == 0, "import succeeds")
    check_equal(cluster.back_up_bucket().returncode, 0, "the exit code of the second backup")
    cluster.restore_backup(settle_seconds=1)
    check_equal(get_label(london.connect("ana").try_read_file(KEY)), "good", "the restored file")


run_scenario(run_test, MINIO_KMS_SECRET_KEY="test-key:" + base64.b64encode(os.urandom(32)).decode())
