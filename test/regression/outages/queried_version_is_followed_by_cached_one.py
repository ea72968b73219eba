#!/usr/bin/python3
"""Once a query of attributes has described a version, the site serves no earlier one (docs/consistency.md).

The query uses a read handle, while a version that lacks over 32 MiB arrives. With --control it lacks 28 MiB.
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

    save_version("version 2", (28 if IS_CONTROL else 45) * MIB)
    query = lambda handle: ben.send_request(16, struct.pack("<HBBIHHIII", 41, 1, 5, 24, 0, 0, 0, 0, 0) + handle + b"\0")
    sizes = [struct.unpack_from("<Q", ben.call_with_handle("model.rvt", query), 16)[0], ben.list_directory()["model.rvt"], len(ben.read_file("model.rvt"))]
    check_condition(sizes == sorted(sizes), "the sizes of one device's query, listing and read never go backwards", sizes)


run_scenario(run)
