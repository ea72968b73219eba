#!/usr/bin/python3
"""bucket-15: a gateway takes a lost end of the feed for the real one, and the documented repair discards its directory rename.

--control corrupts those batches instead of deleting them.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, run_scenario, wait_until


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ben = oslo.connect("ben")
    ben.make_directory("draft")
    oslo.drain_saves()
    oslo.proxy.set_online(False)
    ben.rename("draft", "final")
    oslo.stop_gateway()
    oslo_batches = cluster.list_versions(".sitefs/feed/")
    for index in range(5):
        london.connect("ana").write_file("notes.txt", make_content(f"notes {index}"))
        london.drain_saves()
    london.stop_gateway()
    lost_batches = {}
    for key, version_id, _ in set(cluster.list_versions(".sitefs/feed/")) - set(oslo_batches):
        lost_batches[key] = cluster.send_request("GET", f"/firm-files/{key}")[2]
        cluster.delete_version(key, version_id)
        if IS_CONTROL:
            cluster.put_object(key, b"damaged")
    oslo.proxy.set_online(True)
    oslo.process = cluster.start_process(oslo.get_command("gateway"), oslo.log_path)
    wait_until(lambda: oslo.process.poll() is not None or oslo.run_command("drain", "--timeout", "20s").returncode == 0, 60, 1)
    time.sleep(3)
    oslo.stop_gateway()
    for key, batch in lost_batches.items():
        cluster.put_object(key, batch)
    oslo.run_command("rebuild-index")
    oslo.start_gateway()
    oslo.drain_saves()
    check_equal(sorted(oslo.connect("ben").list_directory("")), ["final", "notes.txt"], "the names after the repair")


run_scenario(run_test)
