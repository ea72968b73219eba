#!/usr/bin/python3
"""operator4-2: a later `rebuild-index` moves the files of a conflict directory of a repaired fork into an unrelated directory.

--control restarts the gateway without `rebuild-index`.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, require, run_scenario, wait_until
from fork_harness import delete_new_batches, restore_batches


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    oslo.stop_gateway()
    common_batches = cluster.list_versions(".sitefs/feed/")
    ana = london.connect("ana")
    ana.make_directory("bids")
    ana.write_file("bids/tower.txt", make_content("london"))
    london.drain_saves()
    london.stop_gateway()
    lost_batches = delete_new_batches(cluster, common_batches)
    oslo.start_gateway()
    ben = oslo.connect("ben")
    ben.make_directory("bids")
    for name in "annex.txt", "tower.txt":
        ben.write_file(f"bids/{name}", make_content(name))
    oslo.drain_saves()
    oslo.stop_gateway()
    restore_batches(cluster, lost_batches)
    oslo.run_command("rebuild-index")
    oslo.start_gateway()
    ben = oslo.connect("ben")
    require(wait_until(lambda: ben.exists("bids/annex.txt"), 60), "the repair merges the directories")
    ben.rename("bids", "archive")
    ben.make_directory("bids")
    oslo.drain_saves()
    expected = ben.read_labels()
    oslo.stop_gateway()
    if not IS_CONTROL:
        oslo.run_command("rebuild-index")
    oslo.start_gateway()
    oslo.drain_saves()
    time.sleep(2)
    check_equal(oslo.connect("ben").read_labels(), expected, "the files after the restart")


run_scenario(run_test)
