"""Steps of the scripts that import multipart objects before and after a move of the bucket."""
import re
import time

from cluster import make_content, require


def put_multipart_object(cluster, bucket, key, label, size=4096):
    path = f"/{bucket}/{key}"
    upload_id = re.search(rb"<UploadId>(.*?)<", cluster.send_request("POST", path, {"uploads": ""})[2])[1].decode()
    etag = cluster.send_request("PUT", path, {"partNumber": "1", "uploadId": upload_id}, make_content(label, size))[1]["ETag"]
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    require(cluster.send_request("POST", path, {"uploadId": upload_id}, body.encode())[0] == 200, f"the upload of {key} completes")


def run_import(site):
    require(site.run_command("import").returncode == 0, "import succeeds")
    time.sleep(3)  # The gateway reads the feed every 2 s.


def move_bucket(cluster, site):
    """Follows "Move to another bucket or provider" in docs/backup.md, with firm-backup as the new bucket."""
    site.drain_saves("--disconnect")
    require(site.run_command("verify", "--for-copy").returncode == 0, "verify --for-copy finds nothing")
    site.stop_gateway()
    require(cluster.run_shell("rclone sync --no-unicode-normalization --s3-encoding Raw s3:firm-files s3:firm-backup").returncode == 0, "rclone succeeds")
    manifest_script = "sitefs copy-manifest manifest && rclone copyto --ignore-times manifest s3:firm-backup/.sitefs/copy-manifest"
    require(cluster.run_shell(manifest_script).returncode == 0, "the manifest is stored")
    site.write_config("firm-backup", has_empty_state=False)
    require(site.run_command("verify", "--read-content").returncode == 0, "verify --read-content finds nothing")
    site.start_gateway()
    time.sleep(2)  # The time of an object has whole seconds.
