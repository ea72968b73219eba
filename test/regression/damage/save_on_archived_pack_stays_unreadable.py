#!/usr/bin/python3
"""A save that writes every byte of a file is readable elsewhere after `drain`, although the packs of its base are archived.

The proxies answer reads of those packs with 403 InvalidObjectState. With --control no pack is archived.
"""
from archived_pack_harness import *

run_scenario(lambda cluster: check_save_on_archived_packs(cluster, is_replaced=False))
