#!/usr/bin/python3
"""A user reads bytes that an arriving version shares with the cached one. In an outage, that user cannot read the cached version.

--control omits that read.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True, link_arguments=[]), cluster.add_gateway("paris")
    reader, writer, cached = london.connect("ana"), paris.connect("ben"), make_content("version 1", 6 * MIB)
    reader.write_file("model.rvt", cached)
    require_condition(wait_until(lambda: writer.read_file("model.rvt") == cached, 60), "paris reads version 1")
    london.proxy.select_fault = lambda request: ("error", 403, "AccessDenied") if request.method == "GET" and request.key.startswith("packs/") else None
    writer.write_range("model.rvt", make_content("appendix", 3 * MIB), len(cached))
    require_condition(wait_until(lambda: reader.get_head_size("model.rvt") > len(cached), 60), "london learns of version 2")
    if not IS_CONTROL:
        has_read = wait_until(lambda: reader.read_file("model.rvt", 0, 4 * KIB) == cached[:4 * KIB] and reader.last_opened_size > len(cached), 120)
        require_condition(has_read, "the user reads the start of version 2")
    cluster.set_partition(london, True)
    colleague = london.connect("cara")
    require_condition(wait_until(lambda: colleague.read_file("model.rvt") == cached, 60), "a colleague reads the cached version")
    actual = reader.try_read_file("model.rvt")
    check_condition(actual == cached, "the user reads the cached version", get_label(actual))


run_scenario(run_test)
