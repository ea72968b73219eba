#!/usr/bin/python3
"""served-size-1: an open that may set attributes gives the size of an arriving version. The cached one must stay readable in an outage.

--control sends that open from another workstation.
"""
import time

from conflict_harness import IS_CONTROL, check, get_status, make_content, require, run_scenario, wait_until


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    time.sleep(22)  # For 20 s after its start, a gateway has no grace interval.
    alice.write_file("p/model.rvt", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.read_file("p/model.rvt")
    alice.write_file("p/model.rvt", make_content("edit", 24 << 20))
    bob.observer = None if IS_CONTROL else bob
    require(wait_until(lambda: bob.get_head_size("p/model.rvt") == 24 << 20), "site02 learns of the new version")
    cluster.apply_fault("partition", 1)
    time.sleep(10)
    status = get_status(bob.read_file, "p/model.rvt")
    check(status == "STATUS_SUCCESS", "the cached version stays readable", status)


run_scenario(run_test, "--sites", "2", "--gateway-config", 'store.download_limit = "8 Mbit/s"')
