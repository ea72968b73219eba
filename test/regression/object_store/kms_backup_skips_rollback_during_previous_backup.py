#!/usr/bin/python3
"""tools1-1: with SSE-KMS, a key goes back to a version of equal size, metadata and LastModified while a backup runs. The next backup skips it.

--control rolls the key back after the first backup.
"""
import base64
import os

from cluster import IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario

KEY = "plan.dwg"
HEADERS = {"x-amz-meta-mtime": "1600000000", "x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-aws-kms-key-id": "test-key"}


def run_test(cluster):
    london = cluster.add_site("london")
    os.environ.update(RCLONE_S3_SERVER_SIDE_ENCRYPTION="aws:kms", RCLONE_S3_SSE_KMS_KEY_ID="test-key")
    cluster.put_object(KEY, make_content("good"), headers={**HEADERS, "x-minio-source-mtime": "2024-01-01T00:00:00.0001Z"})
    version_id = cluster.put_object(KEY, make_content("bad"), headers={**HEADERS, "x-minio-source-mtime": "2024-01-01T00:00:00.0002Z"})
    roll_back = call_once(lambda line: ".sitefs/entries" in line, lambda: cluster.delete_version(KEY, version_id))
    require(cluster.back_up_bucket(None if IS_CONTROL else roll_back).returncode in (0, 3), "the first backup completes")
    if IS_CONTROL:
        cluster.delete_version(KEY, version_id)
    require(len(cluster.list_versions(KEY)) == 1, "the key has been rolled back")
    require(london.run_command("import").returncode == 0, "import succeeds")
    exit_code = cluster.back_up_bucket().returncode
    cluster.restore_backup(settle_seconds=1)
    label = get_label(london.connect("ana").try_read_file(KEY))
    check(label == "good" or exit_code != 0 and not IS_CONTROL, "a backup that has exited with 0 has the current bytes", (exit_code, label))


run_scenario(run_test, MINIO_KMS_SECRET_KEY="test-key:" + base64.b64encode(os.urandom(32)).decode())
