#!/usr/bin/python3
"""operator6-6: after a move of the bucket, import ignores a multipart upload to a deleted key that has the old size.

--control leaves out the move.
"""
from cluster import run_scenario
from import_ignores_recreated_key_after_move import run_test

run_scenario(lambda cluster: run_test(cluster, second_size=4096))
