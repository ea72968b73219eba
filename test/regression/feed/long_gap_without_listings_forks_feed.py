#!/usr/bin/python3
"""backups1-9: while listings fail, a gateway takes a gap of 7 feed batches with one batch after it for the end of the feed, and appends in the gap.

--control: listings succeed.
"""
import time

from s3_mock import start_mock
from storage_harness import IS_CONTROL, check_condition, require_condition, run_scenario, wait_until

GAP_LENGTH = 7


def run_test(cluster):
    store = start_mock(cluster)
    oslo = cluster.add_gateway("oslo", has_proxy=True)
    oslo.connect("ben").make_directory("first")
    oslo.drain()
    oslo.proxy.select_fault = lambda request: ("reset",)
    oslo.connect("ben").make_directory("pending")
    time.sleep(5)  # Longer than oslo's end lease.
    london = cluster.add_gateway("london")
    london.drain()
    batch_count = len(store.list_keys(".sitefs/feed/"))
    for index in range(GAP_LENGTH + 1):
        london.connect("ana").make_directory(f"project{index}")
        london.drain()
    london.stop()
    lost_keys = store.list_keys(".sitefs/feed/")[batch_count:]
    del lost_keys[GAP_LENGTH]
    store.purge_keys(lost_keys)
    oslo.proxy.select_fault = lambda request: ("error", 503, "SlowDown") if "list-type" in request.target and not IS_CONTROL else None

    def has_stopped_or_appended():
        return not oslo.is_running() or lost_keys[0] in store.versions

    wait_until(has_stopped_or_appended, 20)
    oslo.proxy.select_fault = lambda request: None
    require_condition(wait_until(has_stopped_or_appended, 40), "oslo stops or appends within 40 s of its first listing")
    check_condition(lost_keys[0] not in store.versions, f"oslo does not append at the missing key {lost_keys[0]}")


run_scenario(run_test)
