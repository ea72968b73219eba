#!/usr/bin/python3
"""feed2-5: the feed has been trimmed, and a snapshot was written on the replaced side of a fork. After the documented repair no gateway starts.

`sitefs import` writes the snapshots. The script follows docs/feed.md, which says to delete snapshots/latest.
--control copies the previous version of snapshots/latest back instead.
"""
from cluster import BIN_DIRECTORY, IS_CONTROL, check, make_content, require, run_scenario, wait_until
from fork_harness import delete_new_batches, raise_floor, restore_batches

LATEST_KEY = ".sitefs/snapshots/latest"


def write_snapshot(cluster, site, plain_key):
    cluster.put_object(plain_key, b"imported")
    require(site.run_command("import", is_quiet=True).returncode == 0, "the import writes a snapshot")


def is_deletion_documented():
    with open(f"{BIN_DIRECTORY}/../docs/feed.md") as page:
        return "and for `snapshots/latest` if it was." in page.read()


def can_list(site):
    try:
        return "tower" in site.connect("ben").list_directory("")
    except Exception:
        return False


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    oslo.connect("ben").make_directory("tower")
    oslo.drain_saves()
    trimmed_batches = cluster.list_versions(".sitefs/feed/")
    write_snapshot(cluster, london, "first.txt")
    previous_snapshot = cluster.send_request("GET", f"/firm-files/{LATEST_KEY}")[2]
    require(wait_until(lambda: oslo.connect("ben").exists("first.txt"), 30), "oslo is past the trimmed batches")
    oslo.stop_gateway()
    raise_floor(cluster, max(trimmed_batches)[0])
    common_batches = cluster.list_versions(".sitefs/feed/")
    london.connect("ana").make_directory("london")
    london.drain_saves()
    london.stop_gateway()
    for key, version_id, _ in trimmed_batches:
        cluster.delete_version(key, version_id)
    lost_batches = delete_new_batches(cluster, common_batches)
    oslo.start_gateway()
    oslo.connect("ben").write_file("tower/plan.dwg", make_content("plan"))
    oslo.drain_saves()
    write_snapshot(cluster, oslo, "second.txt")
    oslo.stop_gateway()
    restore_batches(cluster, lost_batches)
    if IS_CONTROL or not is_deletion_documented():
        cluster.put_object(LATEST_KEY, previous_snapshot)
    else:
        cluster.delete_version(LATEST_KEY, None)
    for site in oslo, london:
        site.run_command("rebuild-index")
        site.process = cluster.start_process(site.get_command("gateway"), site.log_path)
    if not check(wait_until(lambda: can_list(oslo), 30, 1), "oslo serves the volume within 30 s of the repair"):
        with open(oslo.log_path) as log:
            print(log.read()[-400:])
    oslo.run_command("verify", "--repair", timeout=60)


run_scenario(run_test)
