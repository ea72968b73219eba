#!/usr/bin/python3
"""A user who has read part of version 3 is never given version 2 (P3).

Versions 2 and 3 arrive at 30 Mbit/s, and version 2 becomes whole after that read. --control leaves out version 2.
"""
from storage_harness import *


def run(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=["--mbit", "30", "--round-trip", "40ms"])
    ana, ben = london.connect(), paris.connect("ben")
    ana.write_file("model.rvt", make_content("version 1", 2 * MIB))
    require_condition(wait_until(lambda: get_label(ben.read_file("model.rvt")) == "version 1"), "paris reads version 1")

    def save_version(label, size):
        ana.write_file("model.tmp", make_content(label, size))
        ana.rename("model.tmp", "model.rvt", True)
        require_condition(wait_until(lambda: ben.get_head_size("model.rvt") == size), f"paris learns of {label}")

    if not IS_CONTROL:
        save_version("version 2", 45 * MIB)
    save_version("version 3", 70 * MIB)
    observations, deadline = [get_label(ben.read_file("model.rvt", 0, 4096))], time.monotonic() + 35
    while time.monotonic() < deadline:
        time.sleep(17 if len(observations) == 1 else 1.5)  # The first listing follows the download of version 2.
        ben.list_directory()
        observations.append(get_label(ben.read_file("model.rvt", 0, 4096)))
    check_condition(observations == sorted(observations), "the versions that ben reads never go backwards", observations)


run_scenario(run)
