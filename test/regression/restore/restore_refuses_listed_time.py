#!/usr/bin/python3
"""tools2-3: `restore --at` refuses the time that `versions` lists for a save of an office whose clock is 90 s behind (O23).

--control: the clocks agree.
"""
import json
from clock_harness import *


def run_test(cluster):
    london, oslo = cluster.start_single("london"), start_with_clock_offset(cluster, "oslo", 0 if IS_CONTROL else -90)
    ana, bob = london.connect("ana"), oslo.connect("bob")
    bob.write_file("plan.dwg", make_content("original", 5000))
    wait_for_size(ana, "plan.dwg", 5000)
    ana.read_file("plan.dwg")
    ana.write_file("plan.dwg", make_content("mistake"))
    drain_gateway(london)
    versions = json.loads(london.log_command("versions", "plan.dwg", "--json").stdout)
    print(versions)
    oldest = versions[-1]
    london.log_command("restore", "plan.dwg", "--at", oldest.get("restore_time") or oldest["time"])
    label = get_label(ana.read_file("plan.dwg"))
    check(label == "original", "plan.dwg has the listed version", label)


run_scenario(run_test)
