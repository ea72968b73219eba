#!/usr/bin/python3
"""history6-2: a pair that is restored from block images must not serve an older version than clients have read (B6).

It starts while the store is unreachable. Needs root, a loop device and mkfs. --control leaves the store reachable.
"""
from disk_image import check_restored_office
from pairlib import run_scenario

run_scenario(lambda cluster: check_restored_office(cluster, "ab"))
