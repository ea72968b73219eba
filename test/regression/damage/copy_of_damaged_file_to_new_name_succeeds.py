#!/usr/bin/python3
"""The store has lost the packs of a file, and a read of it has just failed. A client copies it to a new name by server-side copy.

It renames the copy over an intact file. The copy must fail and the last version must stay, as with a copy through the client (B8, B12, C6).
--control leaves the packs in place.
"""
import re

import client_harness
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, get_status
from storage_harness import (
    PASSWORD,
    check_condition,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

SIZE, CHUNK_SIZE = 6 << 20, 1 << 20


def run(cluster):
    cluster.start_store()
    other_gateway = cluster.add_gateway("other")
    other_gateway.connect().write_file("template.dwg", make_content("template", SIZE))
    other_gateway.drain()
    listing = cluster.send_store_request("GET", "", {"versions": "", "prefix": ".sitefs/packs/"})[1].decode()
    for key, version_id in [] if IS_CONTROL else re.findall(r"<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", listing, re.DOTALL):
        cluster.send_store_request("DELETE", key, {"versionId": version_id})
    client = client_harness.Client(cluster.add_gateway("office").port, "ana", PASSWORD, "files")
    require_condition(wait_until(lambda: client.exists("template.dwg")), "template.dwg reaches the office")
    require_condition(IS_CONTROL or get_status(client.read_file, "template.dwg") != "STATUS_SUCCESS", "template.dwg is unreadable")
    client.write_file("plan.dwg", make_content("plan", SIZE))
    source, target = client.open("template.dwg"), client.open("plan.new", READ_WRITE, OVERWRITE_IF)
    ranges = [(offset, offset, CHUNK_SIZE) for offset in range(0, SIZE, CHUNK_SIZE)]
    statuses = get_status(client.copy_ranges, source, target, ranges), get_status(client.close, target)
    if set(statuses) == {"STATUS_SUCCESS"}:
        client.rename("plan.new", "plan.dwg", replace=True)
    status = get_status(client.read_file, "plan.dwg")
    check_condition(status == "STATUS_SUCCESS", f"plan.dwg is readable after the copy and CLOSE gave {statuses}", status)


run_scenario(run)
