#!/usr/bin/python3
"""core1-5: loading a snapshot cancels the pending delete of an unchanged file, and prefetches no new version (C1, C35, C11).

`sitefs import` writes the snapshot. Gateways raise the floor only after 14 days, so the script writes `feed-floor` as docs/format.md describes.
--control: the floor stays, and the site replays the feed.
"""
import re
import time

from feed_floor import raise_floor
from storage_harness import (
    DELETE,
    IS_CONTROL,
    READ,
    check_condition,
    get_label,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

FILE_DISPOSITION_INFORMATION = 13


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", "feed.disable_floor_lease = true", has_proxy=True)
    remote, local, viewer = london.connect("ana"), paris.connect("ben"), paris.connect("cara")
    remote.write_file("plan.dwg", make_content("version 1"))
    require_condition(wait_until(lambda: local.read_file("plan.dwg")), "paris reads plan.dwg")
    local.write_file("draft.dwg", make_content("draft"))
    paris.drain()
    paris.proxy.select_fault = lambda request: ("reset",)
    viewer_handle = viewer.open("draft.dwg")
    local.call_with_handle("draft.dwg", lambda handle: local.set_info(handle, FILE_DISPOSITION_INFORMATION, b"\1"), access=READ | DELETE)
    remote.write_file("plan.dwg", make_content("version 2", 5000))
    london.drain()
    batch_keys = re.findall(r"<Key>(.*?)</Key>", cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/feed/"})[1].decode())
    require_condition(cluster.tools.run_command("import").returncode == 0, "the import writes a snapshot")
    if not IS_CONTROL:
        raise_floor(cluster, batch_keys[-1])
    paris.proxy.select_fault = lambda request: None
    require_condition(wait_until(lambda: local.list_directory()["plan.dwg"] == 5000), "paris catches up")
    require_condition(("loaded a snapshot" in paris.read_log()) != IS_CONTROL, "paris loads the snapshot only if the floor was raised")
    time.sleep(10)
    viewer.close(viewer_handle)
    check_condition("draft.dwg" not in local.list_directory(), "the deleted file is absent after its last close", list(local.list_directory()))
    paris.proxy.select_fault = lambda request: ("reset",)
    label = get_label(local.try_read_file("plan.dwg"))
    check_condition(label == "version 2", "paris has prefetched the new version of a file in use", label)


run_scenario(run_test)
