#!/usr/bin/python3
"""operator10-11 (upkeep-1): during a rolling upgrade, a gateway of df049876 ignores a backup's hold, and the backup exits with 0 and cannot be restored.

It is backup/backup_lacks_snapshot_after_cleanup.py with a gateway from SITEFS_FORMAT_4_BIN, whose credentials may delete. That gateway deletes
the shards of the backup's snapshot while the script copies the entries. --control runs the gateway from SITEFS_BIN.
"""
import os
import shutil
import subprocess
import sys
import time

import process_clock
from cluster import ACCESS_KEY, BIN_DIRECTORY, IS_CONTROL, SECRET_KEY, Site, call_once, check, check_equal, get_labels, make_content, require, run_scenario, wait_until

GATEWAY_BIN_DIRECTORY = BIN_DIRECTORY if IS_CONTROL else os.environ["SITEFS_FORMAT_4_BIN"]
VOLUME_AGE_SECONDS = 15 * 86400
BACKUP_PAGE_PATH = os.path.join(os.path.dirname(process_clock.__file__), "../../../docs/backup.md")
os.environ.setdefault("SITEFS_BACKUP_PAGE", BACKUP_PAGE_PATH)


def prefix_clock_offset(offset_seconds, command):
    return [sys.executable, process_clock.__file__, str(offset_seconds), *command]


def start_gateway_with_offset(site, offset_seconds):
    site.process = site.cluster.start_process(prefix_clock_offset(offset_seconds, site.get_command("gateway")), site.log_path)
    require(wait_until(lambda: is_serving(site), 60), "the gateway serves")


def is_serving(site):
    try:
        site.connect("ana").socket.close()
        return True
    except Exception:
        return False


def run_test(cluster):
    cluster.processes[0].kill()
    cluster.processes[0].wait()
    environment = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": cluster.directory}
    command = [shutil.which("minio"), "server", f"{cluster.directory}/minio", "--address", f"127.0.0.1:{cluster.port}"]
    store = cluster.start_process(prefix_clock_offset(-VOLUME_AGE_SECONDS, command), f"{cluster.directory}/minio.log", environment)
    site = Site(cluster, "oslo", "firm-files", GATEWAY_BIN_DIRECTORY, "")
    cluster.sites.append(site)
    init_command = prefix_clock_offset(-VOLUME_AGE_SECONDS, site.get_command("init"))
    require(wait_until(lambda: subprocess.run(init_command, capture_output=True).returncode == 0, 60, 1), "init succeeds")
    expected = {}

    def save_file(name):
        expected[name] = make_content(name)
        site.connect("ana").write_file(name, expected[name])
        site.drain_saves()

    start_gateway_with_offset(site, -VOLUME_AGE_SECONDS)
    for index in range(5):
        save_file(f"old-{index}.dwg")
    site.stop_gateway()
    process_clock.set_clock_offset(store.pid, 0)
    start_gateway_with_offset(site, 0)
    save_file("recent.dwg")
    elapsed_seconds = 0

    def advance_timers(seconds, delay_seconds=2):
        nonlocal elapsed_seconds
        elapsed_seconds += seconds
        process_clock.set_clock_offset(site.process.pid, 0, elapsed_seconds)
        time.sleep(delay_seconds)

    def count_snapshots():
        return open(site.log_path).read().count("wrote a snapshot")

    def write_snapshot():
        status, headers, _ = cluster.send_request("GET", "/firm-files/.sitefs/snapshots/latest")
        cluster.put_object(".sitefs/snapshots/request", headers["ETag"].strip('"').encode() if status == 200 else b"")
        previous_count = count_snapshots()
        # A gateway skips a round while it is behind the feed, so the steps are short.
        require(wait_until(lambda: advance_timers(1, 0.02) or count_snapshots() > previous_count, 90, 0), "the gateway writes a snapshot")

    def write_snapshot_and_clean_up():
        save_file("later.dwg")
        write_snapshot()
        wait_until(lambda: advance_timers(3600) or len(cluster.list_versions(".sitefs/snapshots/shards/")) == 1, 45)

    write_snapshot()
    require(wait_until(lambda: cluster.list_versions(".sitefs/feed-floor")), "the gateway trims the feed")
    advance_timers(660)
    require(cluster.back_up_bucket().returncode == 0, "an earlier backup succeeds")
    earlier_completions = cluster.list_versions(".sitefs/copy-complete", "firm-backup")
    expected_at_instant = dict(expected)
    on_request = call_once(lambda line: ".sitefs/entries" in line, write_snapshot_and_clean_up)
    result = cluster.back_up_bucket(on_request)
    require(on_request.was_called, "the timers advanced during the backup")
    print(f"backup: exit code {result.returncode}; GET of its snapshots/latest:", cluster.send_request("GET", "/firm-backup/.sitefs/snapshots/latest")[0])
    if result.returncode != 0 and cluster.list_versions(".sitefs/copy-complete", "firm-backup") == earlier_completions:
        return  # A backup may fail if it says so.

    site.stop_gateway()
    site.bin_directory = BIN_DIRECTORY
    site.write_config("firm-backup", has_empty_state=True)
    site.process = cluster.start_process(site.get_command("gateway"), site.log_path)
    is_restored = wait_until(lambda: is_serving(site), 30)
    site.run_command("verify", "--repair")
    if check(is_restored or wait_until(lambda: is_serving(site), 20), "a gateway serves the restored backup"):
        check_equal(get_labels(site.connect("ana").read_tree()), get_labels(expected_at_instant), "it has the files of the backup's instant")
    else:
        print("".join(line[:300] + "\n" for line in open(site.log_path).read().splitlines()[-3:]))
        site.run_command("export", f"{cluster.directory}/export")
    check_equal(site.run_command("verify", "--read-content").returncode, 0, "verify --read-content finds nothing")


run_scenario(run_test)
