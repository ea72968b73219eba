#!/usr/bin/python3
"""A gateway is killed as soon as it shows another office's directory renames. Afterwards, saves by the old paths fail.

The kill races the delivery of the renames' events, so the script makes up to ROUND_COUNT attempts. --control waits 10 s before one kill.
"""
from pairlib import *

DIRECTORY_COUNT = 500
ROUND_COUNT = 1 if IS_CONTROL else 25


def count_lost_paths(london, paris, parent):
    ana, bob = london.connect(), paris.connect("bob")
    renames = [(f"{parent}/old{index}", f"{parent}/new{index}") for index in range(DIRECTORY_COUNT)]
    bob.make_directory(parent)
    for old_path, _ in renames:
        bob.make_directory(old_path)
    require(wait_until(lambda: len(ana.list_directory(parent)) == DIRECTORY_COUNT), "london lists the directories")
    london.cut_uplink()
    for old_path, new_path in renames:
        bob.rename(old_path, new_path)
    drain_gateway(paris)
    london.restore_uplink()
    require(wait_until(lambda: ana.open(renames[-1][1], READ_ATTRIBUTES), interval=0), "london shows the last rename")
    if IS_CONTROL:
        time.sleep(10)
    london.kill()
    london.start()
    london.wait_for_share()
    ana.reconnect()
    require(wait_until(lambda: ana.exists(renames[-1][1])), "london shows the last rename again")
    lost_count = 0
    for old_path, _ in renames[::10]:
        try:
            ana.write_file(f"{old_path}/plan.dwg", b"edit")
        except SMBError as error:
            require("NOT_FOUND" in error.name, f"the status is that of a missing path, not {error.name}")
            lost_count += 1
    log(f"{parent}: {lost_count} saves failed")
    return lost_count


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    check(not any(count_lost_paths(london, paris, f"round{index}") for index in range(ROUND_COUNT)), "every save by an old path succeeds")


run_scenario(run_test)
