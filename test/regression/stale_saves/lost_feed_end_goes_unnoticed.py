#!/usr/bin/python3
"""bucket-15 (B5): the bucket loses every feed batch after a stopped gateway's position. That gateway appends there, and never shows a stored directory.

--control keeps the last batch, so that the gateway finds the gap and stops.
"""
from s3_mock import start_mock
from storage_harness import IS_CONTROL, check_condition, run_scenario, wait_until


def run_test(cluster):
    store = start_mock(cluster)
    oslo = cluster.add_gateway("oslo", has_proxy=True)
    oslo.connect("ben").make_directory("first")
    oslo.drain()
    oslo.proxy.select_fault = lambda request: ("reset",)
    oslo.connect("ben").make_directory("pending")
    oslo.stop()
    london = cluster.add_gateway("london")
    london.drain()
    batch_count = len(store.list_keys(".sitefs/feed/"))
    for index in range(3):
        london.connect("ana").make_directory(f"project{index}")
        london.drain()
    london.stop()
    lost_keys = store.list_keys(".sitefs/feed/")[batch_count:-1 if IS_CONTROL else None]
    store.purge_keys(lost_keys)
    oslo.proxy.select_fault = lambda request: None
    oslo.start(timeout=0)
    wait_until(lambda: not oslo.is_running() or oslo.run_command("drain", "--timeout", "20s").returncode == 0, 60, 1)
    names = list(oslo.connect("ben").list_directory()) if oslo.is_running() else None
    check_condition(names is None or "project0" in names, "oslo stops, or lists the stored directory project0", names)


run_scenario(run_test)
