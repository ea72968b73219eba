#!/usr/bin/python3
"""late3-4 (B5, B1): one unstored save is damaged at a pair's primary. Its client has then replaced another file through a temporary one.

That intact save must appear within 30 s of the outage's end. --standby also damages its copy at the standby, and waits 100 s.
--control damages nothing.
"""
import pathlib
import sys
import time

from pairlib import IS_CONTROL, check, drain_gateway, log, make_content, require, run_scenario, try_read, wait_until

FILE_COUNT, DAMAGED_INDEX, DAMAGES_STANDBY = 10, 7, "--standby" in sys.argv


def damage_blob(member, index):
    """Overwrites a block of the blob file of save index. The sizes of the saves increase."""
    paths = [path for path in pathlib.Path(member.state_directory).glob("**/blobs/*") if path.stat().st_size > 1 << 20]
    require(len(paths) == FILE_COUNT, f"member {member.name} has {FILE_COUNT} blob files")
    with open(sorted(paths, key=lambda path: path.stat().st_size)[index], "r+b") as file:
        file.seek(1 << 20)
        file.write(bytes(4096))


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    reader, writer = cluster.start_single("paris").connect(), primary.connect()
    contents = [make_content(f"model {index}", (2 << 20) + index * 70000) for index in range(FILE_COUNT)]
    writer.write_file("site.rvt", make_content("original"))
    drain_gateway(primary)
    for member in members:
        member.cut_uplink()
    time.sleep(8)
    for index, content in enumerate(contents[:-1]):
        writer.write_file(f"model{index}.rvt", content)
    writer.write_file("site.tmp", contents[-1])
    writer.rename("site.tmp", "site.rvt", replace=True)
    time.sleep(3)
    if not IS_CONTROL:
        damage_blob(primary, DAMAGED_INDEX)
    if DAMAGES_STANDBY:
        damage_blob(standby, -1)
    for member in members:
        member.restore_uplink()
    start_time, timeout = time.monotonic(), 100 if DAMAGES_STANDBY else 30
    has_appeared = wait_until(lambda: try_read(reader, "site.rvt") == contents[-1], timeout, 0.5)
    log(f"after {time.monotonic() - start_time:.0f} s: {sorted(reader.list_directory())}; the standby serves: {standby.is_serving()}")
    check(has_appeared, f"the intact save appears within {timeout} s")


run_scenario(run_test)
