#!/usr/bin/python3
"""late3-1 (B1, B2): one unstored save is damaged at a pair's primary, and four others at its standby.

Those four are intact at the primary, so they must be stored. --control leaves the primary's copy undamaged.
"""
import pathlib
import time

from pairlib import IS_CONTROL, check_equal, make_content, require, run_scenario, try_read, wait_until

FILE_COUNT, PRIMARY_DAMAGE_INDEX, STANDBY_DAMAGE_COUNT = 24, 3, 4


def list_blobs(member):
    """Returns the blob paths of member in the order of the saves, whose sizes increase."""
    paths = [path for path in pathlib.Path(member.state_directory).glob("**/blobs/*") if path.stat().st_size > 1 << 20]
    require(len(paths) == FILE_COUNT, f"member {member.name} has {FILE_COUNT} blob files")
    return sorted(paths, key=lambda path: path.stat().st_size)


def damage_blob(path):
    with open(path, "r+b") as file:
        file.seek(1 << 20)
        file.write(bytes(4096))


def limit_uplinks(members, bytes_per_second):
    for member in members:
        member.store_proxy.bytes_per_second = member.sequencer_proxy.bytes_per_second = bytes_per_second


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    reader, writer = cluster.start_single("paris").connect(), primary.connect()
    contents = {f"model{index}.rvt": make_content(f"model {index}", (2 << 20) + index * 70000) for index in range(FILE_COUNT)}
    for member in members:
        member.cut_uplink()
    time.sleep(8)
    for name, content in contents.items():
        writer.write_file(name, content)
    time.sleep(3)
    if not IS_CONTROL:
        damage_blob(list_blobs(primary)[PRIMARY_DAMAGE_INDEX])
    for path in list_blobs(standby)[-STANDBY_DAMAGE_COUNT:]:
        damage_blob(path)
    limit_uplinks(members, 1_000_000)
    for member in members:
        member.restore_uplink()
    wait_until(standby.is_serving, 40)
    limit_uplinks(members, None)
    wait_until(lambda: len(reader.list_directory()) == FILE_COUNT, 200)
    lost_names = [name for name, content in contents.items() if try_read(reader, name) != content]
    check_equal(lost_names, [], "the lost saves that were intact at one member")


run_scenario(run_test)
