#!/usr/bin/python3
"""core6-6: a stale editor that follows a rename gets no copy if the colleague has saved again at the new name.

--control: the document keeps its name.
"""
from stale_save_after_colleagues_rename_gets_no_copy import run_test
from testlib import run_scenario

run_scenario(lambda cluster: run_test(cluster, saves_after_rename=True), "--sites", "2")
