#!/usr/bin/python3
"""feed2-1: on a distant link, a gateway serves and drains before it has published the changes of replaced batches. A restart then discards them.

--control leaves out the restart.
"""
import time

from cluster import IS_CONTROL, check_equal, make_content, run_scenario, wait_until
from fork_harness import delete_new_batches, restore_batches

FILE_COUNT, ROUND_TRIP_SECONDS = 80, 0.3


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    oslo.connect("ben").make_directory("draft")
    oslo.drain_saves()
    oslo.stop_gateway()
    common_batches = cluster.list_versions(".sitefs/feed/")
    london.connect("ana").make_directory("london")
    london.drain_saves()
    london.stop_gateway()
    lost_batches = delete_new_batches(cluster, common_batches)
    oslo.start_gateway()
    ben = oslo.connect("ben")
    ben.rename("draft", "final")
    ben.make_directory("new")
    for index in range(FILE_COUNT):
        ben.write_file(f"new/{index}.txt", make_content(str(index)))
    oslo.drain_saves()
    oslo.stop_gateway()
    restore_batches(cluster, lost_batches)
    oslo.run_command("rebuild-index")
    oslo.proxy.on_request = lambda request_line: time.sleep(ROUND_TRIP_SECONDS)
    oslo.start_gateway()
    oslo.drain_saves()
    if not IS_CONTROL:
        oslo.stop_gateway()
        oslo.start_gateway()
    oslo.proxy.on_request = None
    ben, expected = oslo.connect("ben"), ["final", "london", "new"]
    wait_until(lambda: sorted(ben.list_directory("")) == expected, 30)
    check_equal(sorted(ben.list_directory("")), expected, "the directories after the repair")


run_scenario(run_test)
