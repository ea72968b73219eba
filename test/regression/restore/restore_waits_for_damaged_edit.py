#!/usr/bin/python3
"""`restore`, the documented remedy for a damaged file, hangs if a user of that site has edited the file in place.

Needs curl. --control: nobody edits the damaged file.
"""
import re, tomllib
from operator_harness import *

FILE_BYTES = 3 << 20


def send_store_request(cluster, method, suffix):
    store = tomllib.load(open(cluster.description["sites"][0]["config_file"], "rb"))["store"]
    return subprocess.check_output([
        "curl", "-sS", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{store['access_key_id']}:{store['secret_access_key']}",
        "-H", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}", "-X", method, f"http://{cluster.description['store_addresses'][0]}/{store['bucket']}{suffix}"], text=True)


def list_packs(cluster):
    return set(re.findall(r"<Key>([^<]*packs[^<]*)</Key>.*?<VersionId>([^<]*)<", send_store_request(cluster, "GET", "?versions=")))


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.write_file("model.rvt", make_content("intact", FILE_BYTES))
    cluster.drain()
    intact_packs, restore_time = list_packs(cluster), mark_time()
    alice.write_file("model.rvt", make_content("damaged", FILE_BYTES))
    cluster.drain(delay=3)
    cluster.apply_fault("empty-disk", "site01")  # No cache has the bytes.
    for key, version_id in list_packs(cluster) - intact_packs:
        send_store_request(cluster, "DELETE", f"/{key}?versionId={version_id}")
    if not wait_until(lambda: bob.read_label("model.rvt").startswith("STATUS_")):
        raise RuntimeError("model.rvt is still readable")
    if not IS_CONTROL:
        bob.with_handle("model.rvt", lambda handle: bob.write(handle, b"edit", 1000), access=READ_WRITE)
    try:
        check_equal(cluster.run_command(1, "restore", "model.rvt", "--at", restore_time, timeout=150).returncode, 0, "the exit code")
        check(wait_until(lambda: bob.read_label("model.rvt") == "intact"), "model.rvt has its intact version")
    except subprocess.TimeoutExpired as error:
        check(False, "the restore of one file ends within 150 s", f"output {error.stdout or ''!r}")


run_scenario(run_test, "--sites", "2", "--no-delay", "--no-sequencer")
