#!/usr/bin/python3
"""restore-1: a gateway that is restored from a block image must not serve an older version than clients have read (B6).

It starts while the store is unreachable. Needs root, a loop device and mkfs. --control leaves the store reachable.
"""
from disk_image import check_restored_office
from pairlib import run_scenario

run_scenario(lambda cluster: check_restored_office(cluster, "a"))
