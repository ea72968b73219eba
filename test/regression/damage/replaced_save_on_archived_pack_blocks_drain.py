#!/usr/bin/python3
"""`drain` ends although a save that reused archived packs was replaced before its chunks were uploaded again.

The proxies answer reads of those packs with 403 InvalidObjectState. With --control no pack is archived.
"""
from archived_pack_harness import *

run_scenario(lambda cluster: check_save_on_archived_packs(cluster, is_replaced=True))
