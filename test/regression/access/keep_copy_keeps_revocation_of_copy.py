#!/usr/bin/python3
"""operator6-9: conflicts resolve --keep copy must keep a revocation that a cut-off office has made on the copy.

--control stores the revocation first.
"""
from cluster import run_scenario
from keep_copy_drops_cut_off_revocation import run_test

run_scenario(lambda cluster: run_test(cluster, restricted_path="fees (conflict oslo).docx"))
