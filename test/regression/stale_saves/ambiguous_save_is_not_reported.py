#!/usr/bin/python3
"""K16: a version that an ambiguous save replaces is in neither a conflict copy nor `sitefs conflicts`.

--control leaves out the scan, so that the version gets a copy.
"""
import json
import os

from conflict_harness import IS_CONTROL, check, run_scenario, wait_until


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    for is_read in (True, not IS_CONTROL):
        alice.write_file("p/plan.psd", os.urandom(4000))
        cluster.wait_for_convergence("p")
        if is_read:
            bob.read_file("p/plan.psd")
    bob.write_file("p/plan.psd", os.urandom(4000))
    expected = [("conflict_copy" if IS_CONTROL else "possibly_overwritten", "p/plan.psd")]
    for site_index in range(2):

        def list_conflicts(site_index=site_index):
            return [(item["kind"], item["path"]) for item in json.loads(cluster.run_command(site_index, "conflicts", "--json").stdout)]

        check(wait_until(lambda: list_conflicts() == expected), f"site index {site_index} lists the replaced version", list_conflicts())


run_scenario(run_case, "--sites", "2")
